# brief-spell-in-series-has-a-low-gain

Open. Found by `bench/culprits.py`, as [rivals.md](../rivals.md) says. A model then searched its seeds for a clear case.

**How it showed.** In the simulator, node 2 is 2.35 ms slow before a halo, its neighbour 4.6 ms after it, and a node further off 2.33 ms before it, all in 100 steps of 400. In the seed that this comes from, mending node 2 gained 233 ms, and `top` said 55. If the spell is the whole run, the gain is right.

**Cause,** as rivals.md gives it: nodes that are slow for only part of a slice of time seem to have taken turns (`src/query/costs/shadow.cpp`).

**Test.** `test_a_node_that_is_slow_in_series_with_another_has_its_gain` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail.
