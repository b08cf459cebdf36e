# second-paused-combiner-is-lost

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two nodes on the last arrival's way up the tree are paused, and come back a second apart. The step loses 1.9 s, 0.9 at node 1 and 1.0 at node 0. Only node 0 is named, and node 1's time is in no cause.
Repeated in 9 of 9 steps of 3 runs. The control, with node 0 alone paused for as long, charges it all.

**Cause,** as read from the code of that commit: `Stalls::add` (src/record/path_summary.cpp:193) keeps only the worst relay and the worst message of a whole way up or down, and forgets the others' time. Two slow hops between hosts should lose one in the same way (not tried).

**Fix.** Stalls of a millisecond or more are kept for each culprit, in the 51 bytes that two could take before. That is four or five.

**Cost.** Past that, the least is forgotten.

**Test.** `AtSeveralPausedCombinersAreEachCharged` in `tests/sim/waits_test.cpp`.
