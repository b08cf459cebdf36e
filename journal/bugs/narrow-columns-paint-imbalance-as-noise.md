# narrow-columns-paint-imbalance-as-noise

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One node of four always needs 5 ms more. For steps 100 to 120, the breakdown's columns have 105 ms of noise and 0.8 of imbalance. The whole range has 79 ms of imbalance and no noise.

**Cause.** Probably, a column of one step is too short for `habitual_excess_ns` in `src/query/op_profile.cpp`.

**Test.** `test_an_always_slow_node_is_imbalance_in_the_columns_of_a_short_range` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
