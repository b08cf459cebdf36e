# delete-takes-a-job-with-no-witness

Open. Foreseen by the model that fixed [delete-takes-a-job-behind-a-new-keeper](delete-takes-a-job-behind-a-new-keeper.md), and shown by another. 359bbbf8 has it too.

**How it showed.** A host's lowest rank leaves, and the job goes on. Then all of that host's helpers are killed, and the job's collectors with their wardens. The run reads `incomplete`, and `delete` takes it.

**Cause.** After a rank has left, [no helper comes back](killed-helpers-end-the-recording.md). So the recording is truly over, and no living process shows a reader that the job is not.

**Not tried.** Every rank could hold the keepers' lock. That puts a file of the store in the program's own processes, where a file system that hangs would hold up the job.

**Test.** `test_a_job_with_no_helpers_collectors_or_first_rank_is_not_deleted` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
