# common-delay-in-short-ops-blames-a-node

Fixed. Found by a model testing 535f446.

## How it showed

All four nodes lost 0.2 ms in each of 200 ops, and the last to arrive was charged the 40 ms.

## Cause

Whether to ask peers went by the worst single run, and peers that were not asked counted as on time.

## Fix

It goes by the cause's sum. Runs of under a millisecond are asked about together, and each peer answers with as many of
its longest runs of that time.

## Test

`GiveOneVerdictHoweverTheNodesAreNumberedAndTheWorkIsCut` in `tests/sim/like_work_test.cpp`.

## Cost

One more question to each peer for such a cause. A small cause is now asked about the first time too, at most four times
a second for an op and a barrier.

## What failed

The lesser part of a run was at first still dropped under a millisecond, which gave a node 100 common parts of 0.3 ms.
That bound is now divided among the runs.
