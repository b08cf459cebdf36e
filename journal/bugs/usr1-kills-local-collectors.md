# SIGUSR1 to all of a job's processes killed its collectors

Fixed. Found by a model testing 1593be0.

**How it showed.** A run on one machine saved under 200 of 1,000 generations.

**Cause.** There were three lists of ignored signals, and that of local collectors had only SIGTERM.

**Fix.** All helpers call `ignore_job_signals`. The launcher ends its collectors with SIGPWR, which nothing else sends
to a job.

**Test.** `test_the_collectors_outlive_signals_for_the_job` in `tests/e2e/test_signals.py`.
