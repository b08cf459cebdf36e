# launchers-files-stop-the-job

Fixed. Found by a model testing 535f446.

**How it showed.** A key file that was a FIFO hung `lastin mpi`. One that was missing, or a working folder that was gone, kept the job from starting. So did a store that fell silent while local collectors started.

**Cause.** The launcher read those in its own process, and took any failure for a mistake in the command.

**Fix.** It reads standing collectors' key aside first. Doing so for a folder too, which needs none, stopped recordings, as a model testing that found. After any such failure, or if the store is not ready within 20 s, it says why and becomes the command (`src/job/launch/start_deadline.h`).

**Test.** `test_a_key_file_that_cannot_be_used_does_not_stop_the_job` and `test_the_job_runs_from_a_folder_that_is_gone` in `tests/e2e/test_mpi_as_alone.py`. Also `test_a_fault_at_any_call_of_the_start_or_the_end` in `tests/e2e/test_mpi_stages.py`.
