# power-loss-reads-open-for-ever

Open. Found by a model testing 535f446.

**How it showed.** A job's store was on an ext4 image, which was copied without the page cache a few seconds into the job, and mounted again. All saved records were there.
But the run read `open` for good, and `--follow` never ended. After one write-back, which ext4 makes within 30 s, it read `silent` as it should.

**Cause.** The collectors' status files are never synced, so nothing of them is left. `last_sign_unix_ns` (`src/store/log/job_folder.cpp`) then gives 0, which `JobFolder::silent_ns` takes for a job that is only starting, with no time limit.

**Test.** `test_a_job_that_lost_power_before_any_write_back_does_not_stay_open` in `tests/e2e/known/test_agent_faults.py`. It empties those files itself.
