# live-job-without-collectors-reads-incomplete

Fixed. Found by a model [testing the fixes of run states](../testing/fixes-of-run-states-and-runtime-causes.md), which brought it. b8ab7e0 does not have it.

**How it showed.** Four seconds after all three collectors of a live job were killed, it read `incomplete`, and `--follow` ended with 0. With two killed it stays `open`.

**Cause.** `JobFolder::is_deserted` looked only at the collectors.

**Fix.** A collector's status also names the process that started it. A killed collector counts only once that is gone too, and until then `delete` refuses.

**Rejected.** A lock that the starter holds would show in other containers too. But a launcher, agent or rank that has a file of the store open can hang with its mount.

**Test.** `test_a_job_that_outlives_its_collectors_stays_open` in `tests/e2e/test_killed_jobs.py`.

**Cost.** A job that was killed whole in another container [stays `open`](wholly-killed-run-stays-open.md), as at 1593be0.
