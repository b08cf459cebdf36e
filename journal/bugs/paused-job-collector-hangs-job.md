# A paused collector kept `mpirun` from ending

Fixed. Found by a model testing 1593be0.

**How it showed.** All ranks had exited, and `mpirun` waited until the collector went on.

**Cause.** The collector held a rank's standard error until it saw its lifeline close.

**Fix.** It never has that file. It writes to a pipe, which a thread of its starter copies.

**Test.** `test_a_paused_collector_does_not_hold_the_jobs_output_open` in `tests/e2e/test_hosts.py`.

**Cost.** One sleeping thread on each of three hosts.
