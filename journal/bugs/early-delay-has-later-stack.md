# early-delay-has-later-stack

Fixed, but for [brief delays](brief-early-delay-has-later-stack.md). Found by a model testing 1593be0.

**How it showed.** A rank works for 40 ms ahead of its usual 50, in one op. The stack was that of the usual work.

**Cause.** A running op was sampled only once it was overdue, and by then the delay was over.

**Fix.** An op that usually takes 16 ms or more is also sampled while it is on time: every 16 ms, or twelve times in all. Those samples have a ring of their own,
and are unwound only for a cause. The late run is held against usual ones of the same thread and of the host's other ranks, from the outermost call inwards (`src/agent/grown_calls.h`).
The stack changes only if the least that other calls can have grown is more than the most that its own can have. Comparing estimates instead would let one chance sample outweigh a dozen.

**Test.** `test_a_delay_anywhere_in_a_long_op` in `tests/e2e/test_mpi_grown_calls.py`.

**Cost.** On a loaded machine, with the watchdog on the rank's core, it took 0.6% of that core for ops of 20 ms, 0.9% for 50 ms and 0.3% for 500 ms, where it had taken nothing.
Ops under 16 ms pay nothing. A rank maps 4 MB more. Reading one file of `/proc` in place of two gained about a tenth.
