# abort-keeps-a-hang-that-was-over

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Rank 1 reads its input for 3 s, all ranks then pass a collective, and rank 2 calls `MPI_Abort`. The run keeps "stood still for 3.0 s, held up by rank 1", though the job had gone on. It shows at 535f446 too. With 40 further steps of 5 ms before the abort, no hang is kept.

**Cause,** as read from the code: if one turn sees both the ranks' progress and a rank's end, `StallWatch::review` returns at `waits_for_the_launcher`, before it looks for progress, and saves the hang as having lasted until then (src/agent/missing/stall_watch.cpp).

**Fix.** Just after a death the watch only makes no new looks. It still sees ranks go on, and takes the hang back if both a holder and a waiter have. A kill can move one of the two, but hardly both.

**Test.** `IsTakenBackIfTheJobIsEndedJustAfterItWentOn` in `tests/query/hang_test.cpp`.
