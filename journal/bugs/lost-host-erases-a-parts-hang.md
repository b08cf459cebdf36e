# lost-host-erases-a-parts-hang

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A rank on a healthy host held up its part. Once the host of those who waited for it was lost, the hang was taken back, and the run kept none after its end. A whole job's hang outlasts the same fault.

**Cause.** `StallWatch::review_children` clears a silent child's report, so nobody waits, and `worth_saving` (`src/agent/missing/saved_stall.cpp`) gives an empty stall.

**Test.** `test_a_parts_hang_outlasts_the_host_of_those_who_wait` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
