# experiment-denies-pending-steps

Fixed. Found by a model testing 535f446.

**How it showed.** The collectors are away at the end of the first job of a chain that marks its steps, and the second job runs. `why step 790` of the
first job alone says `pending`, and `recover` later saves it. With `--run 'exp-*'` it says "no job ran step 790", with status 2, and the API answers
404.

**Cause.** `experiment_step` (src/query/commands/experiment/experiment_why.cpp) lets only the last job answer for steps past its known end, whether or not the earlier
jobs' logs are closed.

**Fix.** That of [experiment-ignores-undelivered-steps](experiment-ignores-undelivered-steps.md), which has the same cause.

**Test.** `test_an_undelivered_step_of_an_earlier_job_is_pending_in_the_chain` in `tests/e2e/test_chain_recovery.py`.
