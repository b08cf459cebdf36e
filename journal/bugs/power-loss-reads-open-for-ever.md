# power-loss-reads-open-for-ever

Fixed. Found by a model testing 535f446.

**How it showed.** A job's store was on an ext4 image, which was copied without the page cache a few seconds into the job, and mounted again. All saved records were there.
But the run read `open` for good, and `--follow` never ended. After one write-back, which ext4 makes within 30 s, it read `silent` as it should.

**Cause.** The collectors' status files are never synced, so nothing of them is left. `last_sign_unix_ns` (`src/store/log/job_folder.cpp`) then gave 0, which `JobFolder::silent_ns` took for a job that is only starting, with no time limit.

**Fix.** Without any status, the last write to a collector's file counts as the last sign of life. So the run reads `silent`.

**Test.** `JobDamage.AJobWhoseStatusesWereLostWithThePowerIsSilent`.

**Cost.** A job whose collectors take over 4 s to start reads `silent` until they have.
