# unequal-tiles-hide-a-delay

Fixed. A model that tested 44e8e77 had it as [a lead](../testing/third-finds-after-0.3.0.md), and another reproduced it.

**How it showed.** In the simulator, four tiles take 0, 4, 7 and 10 ms before a halo exchange, and 10 ms of even work follow. Once the largest takes 20 ms, and that step charges no op of any rank. A delay of twice that is named, and so is this one among equal tiles.

**Cause,** as the lead gives it: an op is unusual from 8 spreads, and its spread is taken over all ranks.

**Fix.** In a slow generation that is not yet explained, a run is also held against its own rank's last 16, if those are four times steadier than all ranks'. Its peers then go by their own runs too, scaled to their tiles. Otherwise the largest tile would be named when all have twice the work.

**Test.** `ADelayAmongVeryUnequalTilesIsItsRanksAndThatOfAllIsNobodys` in `tests/agent/uneven_work_test.cpp`.
