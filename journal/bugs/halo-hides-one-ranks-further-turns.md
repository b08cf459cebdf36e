# halo-hides-one-ranks-further-turns

Open. It is what the fix of [regress-turns-of-all-put-on-a-late-rank](regress-turns-of-all-put-on-a-late-rank.md) left. A model then reproduced it.

**How it showed.** Rank 1 takes 60 turns of a loop for the usual 20, and rank 0 does not. A halo exchange and a sum follow. In five of five such steps the 23 ms had the scope `all`. Without the exchange they are rank 1's.

**Cause,** as that page gives it: `who_turned` in `src/steps/chain_loops.cpp` gives a loop to one rank only if its lead at the next collective has grown. After an exchange both arrive together.

**Test.** `test_one_ranks_further_turns_are_its_own_though_a_halo_follows` in `tests/e2e/known/test_own_waits.py`, which is expected to fail.
