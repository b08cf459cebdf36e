# fifth-op-not-judged

Fixed. Found by a model testing 1593be0.

## How it showed

With five ops in a step, step 0 had no cause, and a delay of all nodes was charged to one.

## Cause

Peers were asked about the first four suspects from the arrival, one run for each name, and none past a fold.

## Fix

There are two rounds. The first asks about up to 128 links with no baseline, longest first. The second asks about each
chosen cause, folded or not. A node keeps its last 256 long runs, so that it can answer once they have left its ring. A
quick run that ended just before the suspect's began now counts as evidence.

## Test

`AreAskedAboutTheCauseHoweverManyOpsFollowIt` and `AnswerForARunThatHasLeftTheRings` in `tests/sim/peers_test.cpp`.

## Cost

A record may wait 300 ms for a silent peer in each round, and 100 ms if it is behind.
