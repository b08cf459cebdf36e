# Two `--hosts` jobs take each other's collectors for their own

Fixed. Found by a model testing 1593be0.

**How it showed.** A job's collector took the port of another job's dead one. It stored that job's rows, and kept
falling back to `catching_up`.

**Cause.** Both used the user's key as it was.

**Fix.** Once launchers have met, they derive a key from it and the run's id. A job's collector also refuses writes
for any other run.

**Test.** `test_a_jobs_collectors_do_not_take_the_users_key` in `tests/e2e/test_operating.py`.
