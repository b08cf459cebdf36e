# live-job-without-collectors-reads-incomplete

Open. Found by a model [testing the fixes of run states](../testing/fixes-of-run-states-and-runtime-causes.md), which brought it. b8ab7e0 does not have it.

**How it showed.** Four seconds after all three collectors of a live job were killed, it read `incomplete`, and `--follow` ended with 0. With two killed it stays `open`.

**Cause.** `JobFolder::is_deserted` looks only at the collectors.

**Test.** `test_a_job_that_outlives_its_collectors_stays_open` in `tests/e2e/known/test_store.py`.
