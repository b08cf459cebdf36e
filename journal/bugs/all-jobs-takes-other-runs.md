# all-jobs-takes-other-runs

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A store has the runs `exp1`, `exp1-debug` and `exp2`, of 50 steps each. "All jobs" shows all three as one experiment, so the steps of `exp2` read 100 to 149 for 50 to 99, and the rankings hold the other run's delays.

**Cause,** as read from the code: `patternOf` in `web/src/experiment/pattern.ts` checks that the stems are equal, but links to the stem and `*`, which fits every name that begins so.

**Fix.** The link has the first of three patterns that takes just those runs, and is left out if none does.

**Test.** `test_all_jobs_are_those_that_differ_in_a_last_number` in `tests/e2e/test_viewer_experiments.py`.
