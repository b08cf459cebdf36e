# A killed launcher left nodes running under `timeout` or Open MPI

Fixed. Found by a model testing 1593be0.

**How it showed.** They still ran 8 s later.

**Cause.** They had process groups of their own, and the guardian signalled only its own.

**Fix.** It signals all descendants in the session, which it finds by a variable in their environment.

**Test.** `test_a_killed_launcher_takes_other_process_groups_with_it` in `tests/e2e/test_signals.py`.
