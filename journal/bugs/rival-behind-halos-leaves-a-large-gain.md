# rival-behind-halos-leaves-a-large-gain

Open. Found by a model's generated test.

**How it showed.** Different ranks are slow in different ops, and only halos lie between those. In 5 of 60 such models the worst rank's gain is over a fifth too high: 435 ms for 63 at worst, in a run of 4.9 s.

**Cause.** Whether a hidden rival's lateness reaches another slow rank, or dies out in its own quick op, depends on who is whose neighbour. No record has that. See [rivals.md](../rivals.md).

**Test.** `test_a_gain_allows_for_a_rival_that_is_slow_in_another_op` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
