# edge-ranks-own-calls-leave-it-no-peers

Fixed. Found by a model, with generated programs in the simulator.

**How it showed.** A rank at an edge makes a sub-cycle's exchange from a line of its own. A delay of all ranks in that sub-cycle was charged to it, in about one of ten generated programs.

**Cause.** Its op shared neither end with any other rank's, so nobody voted, and with no peers a delay is the rank's own.

**Fix.** If nobody else votes, ranks vote by an op of their main thread that usually takes as long, within a quarter.

**Tried, and left.** Any op at the same time would excuse a rank for which the others spin or poll.

**Cost.** A second look at each peer that has no like op.

**Test.** `GeneratedVerdicts.ChargeNoRankForADelayOfAll` in `tests/agent/same_verdict_test.cpp`.
