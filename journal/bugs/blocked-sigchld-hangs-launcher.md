# A launcher that inherits a blocked SIGCHLD never ends

Fixed. Found by a model testing 1593be0.

**How it showed.** Under `env --block-signal=CHLD` the job ended and was saved, and the launcher stayed until SIGKILL.
MPICH's `mpirun` alone exits with 0.

**Cause,** as read in the code. `Signals` never unblocks what it catches, and `supervise` reaps only after a SIGCHLD.

**Fix.** The launcher unblocks it for itself, and gives its children the mask that it inherited.

**Test.** `test_a_launcher_that_inherits_a_blocked_sigchld_ends_with_its_job` in `tests/e2e/test_signals.py`.
