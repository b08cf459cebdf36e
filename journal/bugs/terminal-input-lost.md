# At a terminal, `lastin mpi` gave the job an empty input

Fixed. Found by a model testing 1593be0.

**How it showed.** Rank 0 read end-of-file, and ran with its defaults.

**Cause.** The job was not in the foreground process group, so it was given `/dev/null`.

**Fix.** At a terminal it stays in the launcher's group. Signals that are typed are not passed on, since it has them
already.

**Test.** `test_the_job_can_ask_at_the_terminal` in `tests/e2e/test_signals.py`.

**Failed attempt.** Sharing the group whenever there was a terminal cost Open MPI's ranks their checkpoint under
`timeout`, as a model found. It is now shared only in the foreground, and not with `timeout`.

**Cost.** There, a signal that a program sends to the whole group reaches the job twice. A witness process in the group
could not tell that from `pkill lastin`.
