# far-arrival-hangs

Fixed. Found by a model testing b8ab7e0.

## How it showed

The own thread arrived 70,000 generations ahead, and an op that made the other arrival of generation 0 never counted as done.

## Cause

The brake went by the node's furthest arrival.

## Fix

It goes by the op's own too.

## Test

`AnOpIsNotHeldBackForAnotherArrivalThatIsFarAhead` in `tests/sim/flow_test.cpp`.
