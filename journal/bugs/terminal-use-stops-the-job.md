# A job that uses the terminal is stopped for good

Open. Found by a model testing 1593be0.

**How it showed.** In an interactive shell, `lastin run -n 1 -- sh -c 'read x </dev/tty'` never ended. Nor did `lastin
mpi -- mpirun ...` after `stty tostop`.

**Cause,** as read in the code. The job's process group is never the terminal's foreground group, so it gets SIGTTIN or
SIGTTOU. The launcher sees the stop and does nothing.

**Test.** `test_the_job_can_ask_at_the_terminal_as_ssh_does` in `tests/e2e/known/test_c_api_and_launch.py`.
