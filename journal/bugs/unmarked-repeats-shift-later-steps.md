# unmarked-repeats-shift-later-steps

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** Two jobs without marks are read as one experiment. A step of the second has a number that is right only if it repeated none of the first's, and no `number_doubt`.

**Cause.** `src/query/experiment.cpp` counts on from job to job, and cannot tell repeats.

**Test.** `test_unmarked_steps_of_a_later_job_say_that_they_may_be_repeats` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
