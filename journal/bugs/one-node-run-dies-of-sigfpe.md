# one-node-run-dies-of-sigfpe

Fixed. Found by a model that was testing another fix. It came with a381f7d, and was never released.

**How it showed.** `lastin run -n 1` ended with status 136, every time.

**Cause.** The share of silent peers that run an op was divided by the number of answers, which was zero while the node itself counted as a runner.

**Fix.** Only peers that answered count as runners.

**Test.** `test_a_job_that_another_has_submitted_takes_the_users_variables` failed on it.
