# sample-meets-blocked-signal

Fixed. Found by a model testing [a fix that was taken out](early-delay-has-later-stack.md), which made it common.

**How it shows.** An overdue op blocks `SIGURG` for a part of its work. The signal is then pending there, and `sigtimedwait` returns it, or it ends a `ppoll` that lets it in.

**Cause.** The watchdog reads the thread's mask and then sets the timer, which fires at the next tick, up to 4 ms later.

**Fix.** A perf event needs no signal. Where one is still used, the probe stands in for `sigprocmask` and `pthread_sigmask`, and the thread deletes its own timer first.
The watchdog makes the timer before it reads the mask, so one of the two always sees the other.

**Test.** `test_a_late_op_that_blocks_signals_for_a_while_finds_none_pending` in `tests/e2e/test_mpi_sampling.py`.

**A new handler** could meet the signal in the same way. The probe now stands in for `sigaction`, `signal` and their like too, which delete all timers and put the default back first: `test_descriptors_signals_and_stacks_are_as_the_program_left_them[own_handler]`.
A mask that is set by a raw system call is still not seen.
