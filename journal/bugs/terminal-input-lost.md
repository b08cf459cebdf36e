# At a terminal, `lastin mpi` gave the job an empty input

Fixed. Found by a model testing 1593be0.

**How it showed.** Rank 0 read end-of-file, and ran with its defaults.

**Cause.** The job was not in the foreground process group, so it was given `/dev/null`.

**Fix.** At a terminal it stays in the launcher's group. Signals that are typed are not passed on, since it has them
already.

**Test.** `test_the_job_can_ask_at_the_terminal` in `tests/e2e/test_signals.py`.

**Failed attempt.** Sharing the group whenever there was a terminal cost Open MPI's ranks their checkpoint under
`timeout`, as a model found. It is now shared only in the foreground, and not with `timeout`.

There, a signal for the whole group, such as `kill %1`, still reached the job twice. One witness process in the group could not tell
that from `pkill lastin`. Two can, one of them outside it: `test_at_a_terminal_a_signal_for_many_reaches_the_job_once`.

**Cost.** Two idle processes, at a terminal only.
