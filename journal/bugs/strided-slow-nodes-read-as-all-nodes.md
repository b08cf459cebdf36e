# strided-slow-nodes-read-as-all-nodes

Fixed. Found by a model testing 535f446.

## How it showed

Slow nodes at a regular stride read as all nodes.

## Cause

Peers were sampled at a stride too.

## Fix

One is picked at random from each twelfth of the nodes, and 64 are asked if those disagree.

## Test

`GiveOneVerdictHoweverTheNodesAreNumberedAndTheWorkIsCut` in `tests/sim/like_work_test.cpp`.

## Cost

Twelve questions in place of eight.
