# experiment-renumbered-by-recover

Fixed. Found by a model testing 535f446.

**How it showed.** The collectors are away at the end of the first job of a chain that marks no steps, and the second job runs. `why step 790 --run
'exp-*'` gives a saved step of the second job, with status 0. After `lastin recover` of the first job's file, the same question gives a step of the
first job, and every later step has another number.

**Cause.** `open_experiment` (src/query/commands/experiment/experiment.cpp) begins each job's numbers at the known end of the one before. It refuses only if collectors
leave a doubt, and not if that job's log is still open.

**Fix.** That of [experiment-ignores-undelivered-steps](experiment-ignores-undelivered-steps.md), which has the same cause. The step still reads `saved`, now with a `number_doubt`, and its number still changes.
A job that awaits `recover` cannot be told from one that was killed, and status 3 would make that one's chain unreadable for good.

**Test.** `test_a_sure_step_of_a_chain_outlasts_the_recovery_of_an_earlier_job` in `tests/e2e/test_chain_recovery.py`.
