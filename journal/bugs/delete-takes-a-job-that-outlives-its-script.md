# delete-takes-a-job-that-outlives-its-script

Open. Found by a model testing the fixes after 535f446.

**How it showed.** The script under `lastin mpi` started the model in the background, and ended. Standing collectors went on saving its records, but the run read `incomplete`, and `delete` took it.

**Cause.** The launcher leaves its note although the job still holds its folder (`close_runs` in `src/job/launch/job.cpp`). `require_end` in `src/store/reader/proof_of_end.cpp` takes any launcher's note for proof, and does not listen for writers.

**Test.** `test_a_job_that_still_saves_is_not_deleted_after_its_script_has_ended` in `tests/e2e/known/test_operator.py`.
