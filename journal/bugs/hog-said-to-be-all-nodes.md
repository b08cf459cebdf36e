# hog-said-to-be-all-nodes

Fixed. Found by a model testing 1593be0.

## How it showed

One node's op kept a worker for a dozen steps, and all had scope `all`.

## Cause

What the op cost another was held against the peers' ordinary durations of it.

## Fix

For such a link, peers answer with what that op cost their own queues.

## Test

`DidAlikeOnlyIfAnOpKeptAWorkerThereToo` in `tests/sim/peers_test.cpp`.
