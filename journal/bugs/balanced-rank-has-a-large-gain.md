# balanced-rank-has-a-large-gain

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a halo that overlaps with work. Rank 1 has 12 ms before its posts and 12.5 after, and the others 4 and 20. So it is 2% slower in all.
lastin calls it the worst culprit, with 32% of the run, and gives a gain of 910 ms of 3,700. Cutting its 12 ms to 4 gains under 100.
It showed in 3 of 3 runs. In the control rank 1 is no quicker in the second op, and the gain is right.

**Cause,** as read from the code of that commit: its quickness in the second op is taken for jitter and removed from its load (src/query/costs/op_judge.cpp:250-256), so its rivals seem far behind (src/query/costs/shadow.cpp:41).

**Fix.** A rival now takes the rank's place op by op, and what the rank saves in an op on the path counts against its lead. See [rivals.md](../rivals.md).

**Cost.** None.

**Test.** `UnevenRanks.GainWhatMendingGives` in `tests/query/gains_test.cpp`, with `shifted`.
