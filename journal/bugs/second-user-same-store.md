# A second user's job did not run, or saved nothing, in a group's store

Fixed. Found by a model testing 1593be0.

**How it showed.** It exited with 2 while the first user recorded, and saved nothing afterwards.

**Cause.** The key and the disks of the folder's collectors belong to the user who made them.

**Fix.** Such a run gets collectors inside the job, as one from another machine does.

**Test.** `test_another_user_records_into_a_groups_store` in `tests/e2e/test_prefix.py`.
