<<<<<<< HEAD
# A failed poll before a long region made a healthy job read as hung

Fixed. Found by a model testing 44e8e77. It came with 7d719e6.

**How it showed.** Each step began with an `MPI_Iprobe` that failed, and then a region of 2.5 s. `status` said in every step that this rank held the job up.

**Cause.** An edge after a failed poll has no entry until the polls end, [in case it is a timer in their loop](timer-in-poll-loop-is-work.md). So the agent held the region's time against the tiny op before it.

**Fix.** The probe shows its latest such edge. Once that is half a second old, the agent goes by the work that usually follows it. That costs two stores for each edge among polls.

**Test.** `Polls.BeforeARegionDoNotMakeItsUsualWorkAHang` in `tests/agent/rank_waits_test.cpp`.
=======
# poll-before-region-reads-hung

Open. Found by a model testing the fixes after 535f446.

**How it showed.** In a healthy job, each rank made one `MPI_Iprobe` that failed, and then worked in a region, rank 0 for 2.5 s. In every step `status` and `watch` told of a hang, held up by rank 0. Version 0.3.0 did not.

**Cause.** Since 7d719e6, `LaneWriter::cross_edge` holds back a region's begin after a poll, until the region ends. So `is_overdue` (`src/agent/missing/rank_waits.cpp`) holds the region's time against the tiny op before it.

**Test.** `test_a_regions_usual_work_after_a_poll_is_no_hang` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
>>>>>>> main
