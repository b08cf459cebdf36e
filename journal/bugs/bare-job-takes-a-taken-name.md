# Under a bare `mpirun` a taken name was not refused

Fixed. Found by a model testing 1593be0.

**How it showed.** Both runs were kept as `night@ID`, and `--run night` stopped working.

**Cause.** Only lastin's launchers checked the name.

**Fix.** Rank 0 of the runtime asks the collectors, or reads the folders of other jobs.

**Test.** `test_a_taken_name_is_refused_under_a_bare_mpirun` in `tests/e2e/test_prefix.py`.

**Left.** It does not see the runs of a folder's own three disks. An MPI job that is preloaded by hand, and a script's
second program, are still kept as `NAME@ID`, since refusing them would only lose their records.
