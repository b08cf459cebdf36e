# first-wait-of-a-non-member

Fixed. Found by a model testing 1593be0.

## How it showed

A node's first `triggered()` sent its chain to an old generation, and to a delay that changed nothing.

## Cause

Triggers that are resent to a new subscriber counted as having just happened.

## Fix

The latest is resent with its own path and its age. Older ones count as long ago.

## Test

`ATriggerFromBeforeANodeSubscribedReleasesNothing` in `tests/sim/release_test.cpp`.

## Cost

If the subscription itself is slow, that wait is put on the subscriber.
