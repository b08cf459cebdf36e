# A `SIGURG` from outside ends a sleep while a sample is due

Open. Found by a model reading the code, and reproduced by another.

**How it shows.** With no perf events, one thread is in a late op, and another is sent `SIGURG` in `poll`. It gets `EINTR`. It is what [sigurg-cuts-a-sleep](sigurg-cuts-a-sleep.md) left.

**Cause.** A handler belongs to the whole process, so while one thread is owed a sample the kernel discards the signal for none.

**Why it is not fixed.** The only other signals that do nothing by default are `SIGCHLD`, `SIGCONT` and `SIGWINCH`, which programs get far more often. Blocking it around each sleep would add two system calls to every `poll`.

**Test.** `test_a_sigurg_from_outside_ends_no_sleep` in `tests/e2e/known/test_probe.py`.
