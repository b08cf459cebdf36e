# A closed standard error changes the launcher's status

Fixed. Found by a model testing 1593be0.

**How it showed.** `lastin run -n 2 -- sh -c 'sleep 1; exit 7' 2>&1 | true` left the launcher's status at 141.

**Cause,** as read in the code. `fail` in `src/cli/fail.h` writes its line with SIGPIPE at its default.

**Fix.** The launcher catches SIGPIPE and does nothing. Unlike an ignored signal, that is not inherited.

**Test.** `test_the_status_is_the_jobs_when_nobody_reads_standard_error` in `tests/e2e/test_signals.py`.
