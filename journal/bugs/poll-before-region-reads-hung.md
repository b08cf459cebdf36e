# A failed poll before a long region made a healthy job read as hung

Fixed. Found by a model testing 44e8e77. It came with 7d719e6.

**How it showed.** Each step began with an `MPI_Iprobe` that failed, and then a region of 2.5 s. `status` said in every step that this rank held the job up.

**Cause.** An edge after a failed poll has no entry until the polls end, [in case it is a timer in their loop](timer-in-poll-loop-is-work.md). So the agent held the region's time against the tiny op before it.

**Fix.** The probe shows its latest such edge. Once that is half a second old, the agent goes by the work that usually follows it. That costs two stores for each edge among polls.

**Test.** `Polls.BeforeARegionDoNotMakeItsUsualWorkAHang` in `tests/agent/rank_waits_test.cpp`.
