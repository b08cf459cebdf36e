# delete-takes-a-job-that-outlives-its-script

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** The script under `lastin mpi` started the model in the background, and ended. Standing collectors went on saving its records, but the run read `incomplete`, and `delete` took it.

**Cause.** The launcher leaves its note although the job still holds its folder (`close_runs` in `src/job/launch/job.cpp`). `require_end` in `src/store/reader/proof_of_end.cpp` takes any launcher's note for proof, and does not listen for writers.

**Fix.** A launcher's note is no proof: unless all logs are closed, `delete` listens for writers, or looks for a job's collectors. A launcher whose command ended well leaves no note while an agent is still there. [The runtime](background-run-reads-incomplete.md) followed later.

**Cost.** Deleting a run that was killed takes up to 5 s.

**Test.** `test_a_run_that_still_saves_is_not_deleted_after_its_script_has_ended` and `test_an_mpi_job_that_outlives_its_script_is_open` in `tests/e2e/test_store_evidence.py`.
