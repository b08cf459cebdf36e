# suspended-run-blames-a-node

Fixed. Found by a model testing b8ab7e0.

## How it showed

3 of 12 stops of a whole run were charged to one node.

## Cause

Peers that were stopped in another op, or while waiting, counted as quick. A relay was never held against peers.

## Fix

If the root stood still itself for half of a long delay, it asks eight nodes. If all did, the scope is `all`. Stops of under half a second may go unseen.

## Test

`AStopOfTheWholeRunIsChargedToNoNode` in `tests/sim/stall_test.cpp`.
