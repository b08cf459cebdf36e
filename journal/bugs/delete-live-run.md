# `delete` removes a live run that has no barrier yet

Fixed. Found by a model testing 1593be0.

**How it showed.** It exited with 0, and none of the run's records were stored.

**Cause.** It looked only for the roots of open barriers.

**Fix.** A launcher keeps a connection to each collector, which reports it. A job's own collectors must have ended.

**Test.** `test_a_run_is_not_deleted_before_its_program_has_made_a_runtime` in `tests/e2e/test_store_evidence.py`.

**Cost.** Deleting a run without a note takes 1.2 s more.
