# The `exit()` of a child of `_Fork()` ended its rank's recording

Fixed. Found by a model testing 2afb4c4.

**How it showed.** A healthy run read `failed`.

**Cause.** Only a handler of `fork()` told the probe that it was in a child. Without one, the child's exit was written to the timeline that it shares with its parent.

**Fix.** The probe's exit does nothing in any process but the one that joined the run.

**Test.** `test_the_exit_of_a_child_that_ran_no_handler_of_fork_ends_no_recording` in `tests/e2e/test_mpi_start_and_end.py`.
