# short-stop-of-all-blames-a-node

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, all four nodes are stopped for 300 ms, and their ops vary from 1 to 11 ms. A node is charged the whole stop. After stops of 600 ms none is.

**Cause.** Peers that had ended the op count as on time, and only a stop of half a second is known to be the whole run's (`src/inband/peer_check.cpp`).

**Fix.** A stop is sure only from the tick that it made late, so it may be a tick longer. The root now asks witnesses after any stop that it is sure of, and a stop that all of them saw gets that tick too.

**Cost.** A stop of under 250 ms can still go unseen. One that is seen can take up to 200 ms of a delay in the same op for common.

**Test.** `OfTheWholeRunFor300MsAreNoNodes` and `GeneratedGraph` in `tests/sim/waits_test.cpp`.
