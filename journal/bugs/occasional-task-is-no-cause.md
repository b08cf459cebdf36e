# occasional-task-is-no-cause

Fixed for an op on the chain. Found by a model testing 1593be0.

## How it showed

A checkpoint of 10 ms held one node's worker in every 14th step, and those steps had no cause.

## Cause

It always took that long, so it was never unusual.

## Fix

An op of 1 ms or more that handed its worker to the next link is the cause if its node made eight steps without it, at
most half the nodes run it, and the generation lost at least half its length with no other explanation.

## Test

`AnOpThatOneNodeRunsNowAndThenIsTheCauseOfTheStepsThatItHoldsUp` in `tests/sim/release_test.cpp`.

## Cost

One that keeps one of several workers, off the chain, is still no cause unless it is overdue (`tests/e2e/known/test_runtime.py`).
Finding it needs a count at every op's start, or a search of the ring in every walk. Neither was built, since every program would pay.

## Tried

With three steps in place of eight, ordinary ops of every fifth step became causes in 14 of 630 barriers of random
workloads.
