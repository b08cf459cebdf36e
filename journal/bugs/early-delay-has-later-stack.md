# early-delay-has-later-stack

Fixed. Found by a model testing 1593be0.

**How it shows.** A rank works for 40 ms ahead of its usual 50, in one op. The stack is that of the usual work.

**Cause.** A running op is sampled only once it is overdue, and by then the delay is over. Usual work that itself ran longer gives the same samples.

**Tried.** Ops of 16 ms or more were also sampled while on time, every 16 ms, and a late run was held against usual ones. That named the right function in 8 of 8 delays.
It took 0.3 to 0.9% of a core in every step, and delays under 30 ms stayed wrong.

It was taken out when a model found that it harmed healthy jobs. [The race with a program that blocks signals](sample-meets-blocked-signal.md) was then in every run of every long op:
an on-time op's `ppoll` ended in `EINTR` in 81 of 100 steps, where it had in none. Ending such samples once the signal is seen blocked would still let the first one through.

**Fix.** Long ops are [sampled by a perf event](../perf-sampling.md) while on time. Where that is forbidden, or the samples do not settle it, the answer says which part of the op its stack is from.

**Test.** `test_a_delay_early_in_a_long_op_has_its_own_stack` in `tests/e2e/test_mpi_grown_calls.py`, and `tests/agent/delay_place_test.cpp`.

Still open: [healthy-routine-is-given-as-sure](healthy-routine-is-given-as-sure.md).
