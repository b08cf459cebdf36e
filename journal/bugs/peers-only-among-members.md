# peers-only-among-members

Fixed. Found by a model testing 1593be0.

## How it showed

What all nodes of a coupled model's other component did alike was charged to one of them.

## Cause

Peers were picked among the barrier's members, none of which ran the op.

## Fix

An answer says whether the peer runs the op. If fewer than three do, up to 288 nodes of the whole run are asked, other
ones each time, and those that run it are remembered.

A peer that has not answered in time is left out until it does. Without that, a tester's paused node of another group held
up every record, and some were dropped.

## Test

`AreTheNodesThatRunTheOpAndNotTheBarriersMembers` and `AreFoundWhereFewAndScatteredNodesRunTheOp` in
`tests/sim/peers_test.cpp`.

## Cost

One search a second at most for an op and a barrier. Among thousands of nodes, the first search can miss a few scattered
ones.
