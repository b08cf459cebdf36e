# `ulimit -f 0` killed the launcher

Fixed. Found by a model testing 2afb4c4.

**How it showed.** lastin died of `SIGXFSZ` before the job began.

**Cause.** It wrote the store's key with that signal at its default.

**Fix.** The launcher outlives the signal, so the write fails, and the job runs unrecorded. The job still gets its own.

**Test.** `test_a_job_that_may_write_no_file_runs_and_keeps_its_signal` in `tests/e2e/test_prefix.py`.
