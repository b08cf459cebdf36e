# close-rivals-leave-a-large-gain

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In each of eight steps, one pair of nodes loses 300 and 299 ms. Mending any node gains 1 ms, and `top` says up to 261. With one pair it is right. Six nodes of 64 that are always equally slow read up to 152 ms, too.

**Cause.** `shadows_ns` in `src/query/shadow.cpp` has only sums, and shares each hidden delay among all charged nodes.

**Test.** `test_a_node_has_no_gain_if_another_was_as_late_in_that_step` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
