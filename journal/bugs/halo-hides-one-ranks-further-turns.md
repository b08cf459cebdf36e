# halo-hides-one-ranks-further-turns

Fixed. It is what the fix of [regress-turns-of-all-put-on-a-late-rank](regress-turns-of-all-put-on-a-late-rank.md) left. A model then reproduced it.

**How it showed.** Rank 1 takes 60 turns of a loop for the usual 20, and rank 0 does not. A halo exchange and a sum follow. In five of five such steps the 23 ms had the scope `all`. Without the exchange they are rank 1's.

**Cause,** as that page gives it: `who_turned` in `src/steps/chain_loops.cpp` gives a loop to one rank only if its lead at the next collective has grown. After an exchange both arrive together.

**Fix.** Unusual waits in exchanges count among [the ranks' waits](../waits-as-evidence.md).

**Test.** `UnevenTurns.OfOneRankAreItsOwnThoughExchangesFollow` in `tests/agent/uneven_work_test.cpp`.
