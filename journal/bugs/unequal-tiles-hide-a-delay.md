# unequal-tiles-hide-a-delay

Open. A model that tested 44e8e77 had it as [a lead](../testing/third-finds-after-0.3.0.md), and another reproduced it.

**How it showed.** In the simulator, four tiles take 0, 4, 7 and 10 ms before a halo exchange, and 10 ms of even work follow. Once the largest takes 20 ms, and that step charges no op of any rank. A delay of twice that is named, and so is this one among equal tiles.

**Cause,** as the lead gives it: an op is unusual from 8 spreads, and its spread is taken over all ranks.

**Test.** `test_a_delay_among_very_unequal_tiles_is_a_cause` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. Its program and control are `OpenCauseBugs.ADelayAmongVeryUnequalTiles` in `tests/agent/open_cause_bugs_test.cpp`.
