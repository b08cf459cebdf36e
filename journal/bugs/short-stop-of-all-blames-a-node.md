# short-stop-of-all-blames-a-node

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, all four nodes are stopped for 300 ms, and their ops vary from 1 to 11 ms. A node is charged the whole stop. After stops of 600 ms none is.

**Cause.** Peers that had ended the op count as on time, and only a stop of half a second is known to be the whole run's (`src/inband/peer_check.cpp`).

**Test.** `test_a_stop_of_all_nodes_for_300_ms_is_charged_to_none` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
