# slow-group-reads-as-all-nodes

Fixed. Found by a model testing 535f446.

## How it showed

One member of an ensemble lost 200 ms, and the cause said that all nodes did alike.

## Cause

Only the barrier's members were asked.

## Fix

Peers are drawn from the whole run. The members are added if few of those run the op.

## Test

`OfNodesOutsideTheBarrierCounts` in `tests/sim/like_work_test.cpp`.

## Cost

Nodes outside a barrier are woken for its questions.
