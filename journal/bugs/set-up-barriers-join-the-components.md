# set-up-barriers-join-the-components

Fixed. Found by a model reading 535f446.

## How it showed

After eight barriers on the world, a delay of all of one component's ranks was charged to one.

## Cause

The world became each rank's component for good.

## Fix

A group stops counting once a rank has gone on to another without meeting it, or has not met it for longer than it did.

## Test

`OfAnotherComponentIsNoneWhateverTheSetUpDid` in `tests/agent/like_work_test.cpp`.

## Cost

Five counts for each group of each rank.
