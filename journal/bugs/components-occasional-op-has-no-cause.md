# components-occasional-op-has-no-cause

Fixed. Found by a model testing 535f446.

## How it showed

16 of 40 nodes ran radiation in every 20th step, and those steps had no cause.

## Cause

"At most half of the nodes" was judged on nine, of which three were the late node and its neighbours.

## Fix

It is judged on a random sample of 64 that neither neighbours nor remembered runners are part of.

## Test

`ThatABlockOfUpToHalfOfTheNodesDoesNowAndThenIsACause` in `tests/sim/like_work_test.cpp`.

## Cost

A second round of up to 64 questions for an occasional op.
