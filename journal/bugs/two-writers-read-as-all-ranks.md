# two-writers-read-as-all-ranks

Fixed. Found by a model testing 0.4.0.

**How it showed.** Two of eight ranks gather and write for 40 ms, and the step's sum is their next call. `why` says that all ranks did alike.

**Cause.** The generation is held only against its like. The step's judge then takes the margin, which is the lead over the second last rank, for the lead over all.

**Tried, and taken out.** Taking the link's `peers_ns` too passed a unit test, and left 56 of 56 real steps wrong. By a reading, only the other writer runs that op, so it is the only peer. The link would have to say how long the others waited.

**Fix.** The record saves [the ranks' waits](../waits-as-evidence.md), and ranks that sat the run out vote among its link's peers.

**Test.** `LongOutputOfTwoRanksJustBeforeTheSumIsNotPutOnAll` and the three after it, in `tests/agent/uneven_work_test.cpp`.
