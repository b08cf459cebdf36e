# lost-run-file-ends-failed-job

Open. Found by a model testing 535f446.

**How it showed.** A job fails after `MPI_Finalize`, as when its script exits with 3, and reads `failed`. Its folder then loses the one file `run`,
which is removed, cut or zeroed. `runs`, `top`, `profile`, `export --by rank` and `report` give status 3, as they do for a healthy job without that
file. `verify --repair` exits with 0, and the job then reads `ended` for good.

**Cause.** Both copies of the launcher's note are in that one file (`JobFolder::put`), so the fix of
[run-file-damage-unseen](run-file-damage-unseen.md) covers only a flipped bit. `repair_manifest` (src/store/reader/job_repair.cpp) writes a note that
the reason is lost, which `state_json` does not hold against closed barriers.

**Test.** `test_a_failed_job_does_not_read_ended_after_the_loss_of_one_file` in `tests/e2e/known/test_operating.py`.
