# poll-before-region-reads-hung

Open. Found by a model testing the fixes after 535f446.

**How it showed.** In a healthy job, each rank made one `MPI_Iprobe` that failed, and then worked in a region, rank 0 for 2.5 s. In every step `status` and `watch` told of a hang, held up by rank 0. Version 0.3.0 did not.

**Cause.** Since 7d719e6, `LaneWriter::cross_edge` holds back a region's begin after a poll, until the region ends. So `is_overdue` (`src/agent/missing/rank_waits.cpp`) holds the region's time against the tiny op before it.

**Test.** `test_a_regions_usual_work_after_a_poll_is_no_hang` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
