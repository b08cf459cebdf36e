# suspended-run-blames-a-node-in-a-seldom-barrier

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a run with a restart barrier every 15,000 steps is suspended for 3 s while its nodes are not all in one op. `why step` has the scope `all`, but `why restart` blames node 0, and `top --by node` charges it the whole stop.
Repeated 6 of 6 times. The control, with a restart every 500 steps and so no fold, charges no node.

**Cause,** as read from the code of that commit: the restart's chain is folded, and `time_of` (src/inband/sender_check.cpp:48) dates a cause by adding up the listed links, without the time that the fold leaves out. So the root looks for its own stop at the wrong time, finds none, and asks no witnesses. `delays_of` in src/blame/cause.cpp dates folded links in the same way.

**Fix.** A folded link is dated by its place on the path.

**Cost.** None.

**Test.** `OfTheWholeRunAreNoNodesInABarrierWhoseChainIsFolded` in `tests/sim/waits_test.cpp`.
