# An op that left a sleep by an exception got no further stacks

Fixed. Found by a model reading the code, and reproduced by another.

**How it showed.** With no perf events, a handler threw out of `sigsuspend`, and the op then worked for 100 ms. Its cause had no stack.

**Cause.** The probe's stand-in never returned, so the thread still counted as asleep, and got no signal.

**Fix.** The stand-ins have a personality routine, which any unwinder calls as it passes, also for a cancelled thread.
A destructor would have needed `_Unwind_Resume`, and the probe's own copy of that cannot go on with another unwinder's exception.

**Test.** `test_so_has_one_that_was_thrown_out` in `tests/e2e/test_mpi_sampling.py`.
