# region-in-endless-loop-hides-hang

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a rank loops for ever in its own code, as in an iteration that never converges, and the loop holds a `lastin_region_begin` and `_end`. The others wait for it in a halo exchange.
`status` says "running", `watch` prints nothing, and after a kill no hang is kept. The manual's limit is only for calls of MPI that succeed.
It showed in every run (3 of 3), and under MPICH too. `control` has the same loop without the region.

**Cause,** as read from the code of that commit: a region writes timeline entries, and src/agent/missing/stall_watch.cpp:56 and 77 take any new entry for movement.

**Fix.** Progress is the time of a thread's latest call, which the probe keeps beside its edges (`src/timeline/edge_runs.h`), with the lengths of its latest long runs of edges.

**Cost.** One store and one comparison for each edge, and two more stores for the first after a call.

**Left.** A loop with both polls and regions still counts as going on. It may be a wait, and would otherwise be named as a holder: timer-in-poll-loop-is-work.

**Test.** `tests/agent/rank_waits_test.cpp`, and `test_a_loop_with_a_region_in_it_is_no_progress` in `tests/e2e/test_mpi_hangs.py`.
