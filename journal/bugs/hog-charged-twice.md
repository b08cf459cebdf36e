# hog-charged-twice

Fixed. Found by a model testing 1593be0.

## How it showed

An op that lost 400 ms was charged 550: step by step for its worker, and in full when a step waited for it.

## Cause

Nothing tied the first causes to the op's own link.

## Fix

A barrier's root remembers when an op was charged for a worker, and takes that out of a later cause of the same op and
node.

## Test

`AnOpThatKeptOneIsNotChargedAgainWhenAStepWaitsForItsEnd` in `tests/sim/release_test.cpp`. The oracle now lets a cause
be shorter than its links by what earlier records charged in this way.

## Cost

Such a cause's `duration_ns` is less than its link's.
