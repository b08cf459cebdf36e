# A rank's `exit(3)` became a SIGSEGV

Fixed. Found by a model testing 535f446.

**How it showed.** A monitor thread used a static object after its destructor, and the job ended with 139.

**Cause and fix.** The wait of [exit-loses-log-and-status](exit-loses-log-and-status.md), during which other threads ran on. It is gone, but for Slurm steps, where those threads are halted first.

**Test.** `test_an_exit_is_not_held_up_and_loses_no_generation` in `tests/e2e/test_mpi_harmless.py`.
