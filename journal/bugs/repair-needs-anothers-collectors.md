# A job in a group's store could not be repaired

Fixed. Found by a model testing f195e2d.

**How it showed.** `verify --repair --run JOB` was refused, since the store also held another user's one-machine run.

**Cause.** A repair always began by starting the folder's collectors.

**Fix.** It does not for a job. If they cannot start for a whole store, it mends the jobs and then says so.

**Test.** `test_another_user_repairs_a_job_in_a_groups_store` in `tests/e2e/test_prefix.py`.
