# occasional-ops-in-a-row-have-no-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: in every 20th step node 0 writes a checkpoint as two ops of 30 ms, one for each field. Those steps take 70 ms for 10, and their `cause` is null. No fault is needed.
Repeated in 30 of 30 steps of 3 runs. The control, one op of 60 ms, is named each time.

**Cause,** as read from the code of that commit: `is_occasional` (src/inband/occasional_ops.cpp:29, 32) refuses the second run because the first came just before it. It refuses the first because it counts steps by the runs of the op that queued behind it, which is the occasional op itself. By the code, two such ops with different names lose the first one's time.

**Fix.** Up to 64 runs with no arrival between them are one occasion, and steps are counted by the first op behind them that is not occasional itself.

**Cost.** None.

**Test.** `BehindOccasionalOpsInARowAreTheirs` and `OccasionalOps` in `tests/sim/waits_test.cpp`.
