# A job that uses the terminal is stopped for good

Fixed. Found by a model testing 1593be0.

**How it showed.** In an interactive shell, `lastin run -n 1 -- sh -c 'read x </dev/tty'` never ended. Nor did `lastin
mpi -- mpirun ...` after `stty tostop`.

**Cause,** as read in the code. The job's process group is never the terminal's foreground group, so it gets SIGTTIN or
SIGTTOU. The launcher sees the stop and does nothing.

**Fix.** At a terminal the job stays in the launcher's process group. [terminal-input-lost](terminal-input-lost.md) has
the cost.

**Test.** `test_the_job_can_ask_at_the_terminal` in `tests/e2e/test_signals.py`.
