# polled-delay-charged-again

Fixed. Found by a model testing b8ab7e0.

## How it showed

A delay of all nodes was the cause of eight steps if the own threads polled for the trigger. In a coupled model, one component's output was the cause of the other's ordinary steps.

## Cause

Later paths reached the same time on other nodes.

## Fix

As in [delays-lost-among-workers](delays-lost-among-workers.md). In the coupled model 2 such steps were left of 11, and `top` still charges each component's output.

## Test

`OneDelay` in `tests/sim/one_delay_test.cpp`.
