# head-start-shrinks-the-early-usual

Fixed. Found by a model testing 0.4.0, and fixed by another model.

**How it showed.** Rank 3 ran ahead, since it was no neighbour of a slow rank. In step 3, rank 2 lost 100 ms in an op of 50 ms. It was charged 117 ms on one host, and 150 ms on two.

**Cause.** In an op's first 20 runs a peer told its own length only if that was over half of the late run's. Otherwise the excess was the time that peers waited, which holds their head start.

**Fix.** A peer whose run of the op is kept tells its length (`LikeWork::vote` in `src/agent/walk/peers.cpp`), and the excess is no more than the difference.

**Not tried.** Lowering the question's `late_ns` would do the same, but would also count other ops that end at the same call, and so put part of one rank's output on all.

**Test.** `UnevenRanks.AHeadStartOfOneIsNoExcessOfAnotherInAnOpsFirstRuns` in `tests/agent/uneven_ranks_test.cpp`. Without the fix it charges 120 to 150 ms.
