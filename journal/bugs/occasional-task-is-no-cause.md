# occasional-task-is-no-cause

Fixed. Found by a model testing 1593be0.

## How it showed

A checkpoint of 10 ms held one node's worker in every 14th step, and those steps had no cause.

## Cause

It always took that long, so it was never unusual.

## Fix

An op of 1 ms or more that handed its worker to the next link is the cause if its node made eight steps without it, at
most half the nodes run it, and the generation lost at least half its length with no other explanation.

## Test

`AnOpThatOneNodeRunsNowAndThenIsTheCauseOfTheStepsThatItHoldsUp` in `tests/sim/release_test.cpp`.

## With several workers

There it is on no path. Counting at every op's start, or searching the ring in every walk, would make every program pay. So the root tells a walk when its generation took a millisecond
more than its path's excess explains, and only then is the ring searched (`OccasionalHogs`). The test is `AnOpThatKeepsOneOfThemNowAndThenIsTheCauseOfWhatStepsLose`.

Counting steps by the node's arrivals alone made causes of ops that come in bursts beside a quick barrier. The op must also have paused for the length of this barrier's last eight generations.
It is still a cause of over 3 ms in about 6 of 4,000 random coupled programs.

## Tried

With three steps in place of eight, ordinary ops of every fifth step became causes in 14 of 630 barriers of random
workloads.

Still open: [steady-op-is-taken-for-occasional](steady-op-is-taken-for-occasional.md).
