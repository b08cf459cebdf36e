# region-in-endless-loop-hides-hang

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a rank loops for ever in its own code, as in an iteration that never converges, and the loop holds a `lastin_region_begin` and `_end`. The others wait for it in a halo exchange.
`status` says "running", `watch` prints nothing, and after a kill no hang is kept. The manual's limit is only for calls of MPI that succeed.
It showed in every run (3 of 3), and under MPICH too. `control` has the same loop without the region.

**Cause,** as read from the code of that commit: a region writes timeline entries, and src/agent/missing/stall_watch.cpp:56 and 77 take any new entry for movement.

**Test.** `test_a_region_in_an_endless_loop_is_no_progress` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
