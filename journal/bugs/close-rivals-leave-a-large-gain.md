# close-rivals-leave-a-large-gain

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In each of eight steps, one pair of nodes loses 300 and 299 ms. Mending any node gains 1 ms, and `top` says up to 261. With one pair it is right. Six nodes of 64 that are always equally slow read up to 152 ms, too.

**Cause.** `shadows_ns` in `src/query/costs/shadow.cpp` has only sums, and shares each hidden delay among all charged nodes.

**Fix.** The margins of the 256 slowest generations tell which delays led all other nodes, and which had another as late. See [rivals.md](../rivals.md).

A margin says that only for a delay in the op that arrives. After an earlier op the runner-up may be a neighbour that waited, so several such pairs within a second still share their hidden delays.

**Cost.** Those records are read if a hidden delay lies beside several charged ones.

**Test.** `test_a_node_has_no_gain_if_another_was_as_late_in_that_step` in `tests/e2e/test_accounts.py`, and `tests/query/shadow_test.cpp`.
