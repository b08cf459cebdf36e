# paused-components-host-is-not-blamed

Fixed. Found by a model testing 535f446.

## How it showed

The air's host was paused for 2 s, and the cause said that all nodes did alike.

## Cause

All nodes that run the op were on that host. Nodes were asked whether they stood still only if the root had.

## Fix

The node of an op that lost over 300 ms is asked too. What it stood still for beyond the root, or beyond the root's
witnesses, is its own.

## Test

`OnOnePausedHostIsThatHostsLoss` in `tests/sim/like_work_test.cpp`.

## Cost

One question for each such cause.
