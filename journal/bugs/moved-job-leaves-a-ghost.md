# A job that was moved away left an empty run

Fixed. Found by a model testing f195e2d.

**How it showed.** A script under `lastin mpi` moved its model's `job-ID` folder to an archive. The store then listed that run as `ended`, with nothing saved.

**Cause.** With no such folder, the launcher's note went to the store's one-machine disks.

**Fix.** Rank 0 tells the launcher that the run has a folder, and if that is gone, no note is left.

**Test.** `test_a_job_that_its_script_has_moved_away_leaves_no_run_behind` in `tests/e2e/test_job_collectors.py`.
