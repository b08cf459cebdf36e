# Two MPICH jobs of one script take each other's ranks

Fixed. Found by a model testing 1593be0.

**How it showed.** Rank 0 of one job and rank 1 of the other made one run and exchanged payloads, with no word. With a
`LASTIN_JOB` for each they do not.

**Cause,** as read in the code. `make_meeting_place` in `src/job/membership.cpp` refuses a job without a name only if
`LASTIN_JOB_DIR` is unset, and `lastin run` always sets it.

**Fix.** Over several machines, a Hydra job is named by the address of its `mpirun`, from its proxies' command lines.

**Test.** `test_two_mpich_jobs_of_one_script_do_not_join_each_other` in `tests/e2e/test_prefix.py`.
