# brief-stop-of-all-blames-a-node

Open. It is what the fix of [short-stop-of-all-blames-a-node](short-stop-of-all-blames-a-node.md) left. A model then reproduced it.

**How it showed.** In the simulator, all four nodes are stopped eight times for 200 ms, and their ops vary from 1 to 11 ms. Three of those stops were charged to one node, as were two of eight stops of 100 ms. None of 300 ms was.

**Cause,** as that page gives it: a stop is seen only from 250 ms, and peers that had ended the op before it count as on time.

**Test.** `test_a_brief_stop_of_all_nodes_is_no_single_ones` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail.
