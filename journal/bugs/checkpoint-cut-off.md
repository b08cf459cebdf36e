# `lastin mpi` killed a job 10 s after SIGTERM

Fixed. Found by a model testing 1593be0.

**How it showed.** A restart file that took 14 s was cut off. A job that exited with 0 after the signal gave 143.

**Cause.** The user's launcher was supervised like a node, with the default grace.

**Fix.** It gets each signal and no deadline, and its status is lastin's. Nodes that all exit with 0 after a signal give
0 too.

**Test.** `test_the_users_launcher_takes_its_time_and_gives_the_status` in `tests/e2e/test_signals.py`.
