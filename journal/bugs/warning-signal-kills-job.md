# warning-signal-kills-job

Fixed. Found by a model testing 535f446.

**How it showed.** A job script trapped SIGUSR1 to ask for a restart file. Under lastin `mpirun` got the signal too, and the ranks died.

**Cause.** Every signal was passed to the command's whole process group.

**Fix.** A signal that only lastin got goes to the command alone, unless it ends a run. One for its group still goes to the group (`Children::pass_on`).

**Test.** `test_a_warning_reaches_those_that_it_would_alone` in `tests/e2e/test_mpi_as_alone.py`.
