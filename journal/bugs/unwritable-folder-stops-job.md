# `lastin mpi` did not run a job from a folder that cannot be written

Fixed. Found by a model testing 1593be0.

**How it showed.** It said "not recording", and then exited with 2.

**Cause.** The job's private folder had to be made in `--leftover-dir`, even with profiling off.

**Fix.** An unprofiled MPI job needs none. Others try the store and the temporary folder too.

**Test.** `test_the_job_runs_from_a_folder_that_cannot_be_written` in `tests/e2e/test_prefix.py`.
