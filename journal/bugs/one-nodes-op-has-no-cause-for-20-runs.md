# one-nodes-op-has-no-cause-for-20-runs

Fixed. Found by a model testing 535f446.

## How it showed

The 16th run of node 0's own op took a second more, and the step had no cause.

## Cause

It had no baseline yet, and no peer.

## Fix

The node keeps its latest eight runs until it has a baseline. With no peer, the root asks it for their median, once
there are three.

## Test

`OfALoneNodeIsItsOwnEarlierRuns` in `tests/sim/like_work_test.cpp`.

## Cost

40 bytes for each kind of op, and one more question for such a run.

## What failed

The first version counted the node's own answer as a runner's, and so divided by zero in a run of one node. A model that
was fixing other bugs found that. `OfTheOnlyNodeIsItsOwnEarlierRuns` checks it.
