# work-after-finalize-is-not-seen

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** A program works for a second after `MPI_Finalize`. `profile --job` gives 10 ms after the last step.

**Cause.** Recording ends in `MPI_Finalize`, and no rank's exit is noted (`src/agent/facts/outline_recorder.cpp`).

**Test.** `test_work_after_finalize_is_in_the_jobs_profile` in `tests/e2e/known/test_steps.py`, which is expected to fail.
