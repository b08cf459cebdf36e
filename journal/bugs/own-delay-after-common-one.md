# own-delay-after-common-one, common-spell-charged-to-a-node

Fixed. Found by a model testing f195e2d.

**How it showed.** In a pipeline, a node's own 60 ms just after 100 ms on all nodes read "all nodes did alike". At a seldom barrier, a spell of all nodes was charged to the one that had a delay amid it.

**Cause.** A cause sums a node's runs of an op, and had the scope of its worst run.

**Fix.** Peers are asked about its eight largest runs. If they differ, the node is named if the worst was its own, or most of the excess that no earlier record has charged (`mixed_runs.cpp`).
Its cause then leaves the common runs out.

**Tried.** By most of the excess alone, a model testing the fix showed that a node's 240 ms amid common substeps were charged to nobody.

**Not built.** Two causes, one of each scope, as under MPI. A record's cause would no longer be the sum of its op's unusual links, which the fault schedules check.
So a seldom barrier's record shows only one part, and the steps' own records have both.

**Test.** `TellANodesOwnDelayFromACommonOneBeforeItOnItsChain` and `TellACommonSpellFromANodesOwnDelayAmidIt` in `tests/sim/peers_test.cpp`.

**Cost.** Up to seven more inquiries for a cause of several runs of a millisecond's excess, beside the first.
