# watch-blames-the-always-slow-rank

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one rank has more work than the others from the start, as with any uneven tiles. Later all ranks slow down alike, by no more than twice that imbalance.
`watch` says "Most of that is due to rank 2", though rank 2's lead is unchanged and was in the usual step too. `why` on the same steps rightly says "on all ranks".
It showed in every run (4 of 4). `control` has even ranks and the same slowdown.

**Cause,** as read from the code of that commit: src/query/live/run_watch.cpp:18-22 holds the time lost against the earlier pace against a row of `top`, whose `lost_ns` includes the rank's standing excess over its peers.

**Fix.** A row counts by how much its cost has grown against the latest healthy steps, and the one that has grown most is taken, not the first.

**Test.** `RunWatch.NamesTheRankThatChangedAndNotTheOneThatWasAlwaysSlow`.
