# regress-delete-takes-a-job-behind-its-dead-first-rank

Partly fixed. Found by a model testing the fix of [delete-takes-a-run-whose-helpers-restart](delete-takes-a-run-whose-helpers-restart.md), which caused it.

**How it showed.** A job's collectors and wardens were killed, and then its lowest rank left. The live run read `incomplete`, and `delete` took it.

**Cause.** A collector's status has room for one process beside itself. The fix had put that rank in the keeper's place.

**Fix.** A host's first collector names the rank, and any others the keeper. **On a host with one collector it is still open,** with no test. The whole fix needs one more field in the status file. The first fix was kept, since one `pkill` set off the bug that it mended.

**Test.** `test_a_job_with_no_collectors_is_not_deleted_when_its_first_rank_leaves` in `tests/e2e/test_store_evidence.py`.
