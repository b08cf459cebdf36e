# regress-delete-takes-a-job-behind-its-dead-first-rank

Fixed. Found by a model testing the fix of [delete-takes-a-run-whose-helpers-restart](delete-takes-a-run-whose-helpers-restart.md), which caused it.

**How it showed.** A job's collectors and wardens were killed, and then its lowest rank left. The live run read `incomplete`, and `delete` took it.

**Cause.** A collector's status has room for one process beside itself. The fix had put that rank in the keeper's place.

**Fix.** Each status names both, in one more part at the file's end. Older files lack it, and older readers pass over it.

**Failed attempt.** To keep the format, a host's first collector named the rank and any others the keeper. That left the bug on every host with one collector.

**Test.** `test_a_job_with_no_collectors_is_not_deleted_when_its_first_rank_leaves` in `tests/e2e/test_store_evidence.py`. On three hosts it failed with the first attempt.
