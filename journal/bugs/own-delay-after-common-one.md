# own-delay-after-common-one, common-spell-charged-to-a-node

Fixed. Found by a model testing f195e2d.

**How it showed.** In a pipeline, a node's own 60 ms just after 100 ms on all nodes read "all nodes did alike". At a seldom barrier, a spell of all nodes was charged to the one that had a delay amid it.

**Cause.** A cause sums a node's runs of an op, and had the scope of its worst run.

**Fix.** Peers are asked about its eight largest runs. If they differ, the excess that no earlier record has charged decides (`mixed_runs.cpp`). A node's cause then leaves the common runs out.

**Not built.** Two causes, one of each scope, as under MPI. A record's cause would no longer be the sum of its op's unusual links, which the fault schedules check.
So a seldom barrier's record shows only the larger part's scope, and the steps' own records have both.

**Test.** `TellANodesOwnDelayFromACommonOneBeforeItOnItsChain` and `TellACommonSpellFromANodesOwnDelayAmidIt` in `tests/sim/peers_test.cpp`.

**Cost.** Up to seven more inquiries for a cause of several runs of a millisecond's excess, beside the first.
