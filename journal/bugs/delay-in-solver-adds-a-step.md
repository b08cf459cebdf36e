# delay-in-solver-adds-a-step

Fixed. Found by a model testing the fixes.

## How it showed

Where a solver makes the only collective, one rank's delay in it began a step, and all later numbers were too high.

## Cause

The cut went by the gap alone.

## Fix

Before a solve's usual end, a gap that is one rank's delay begins no step. Later in a solve of varying length, or on all
ranks, a delay can still pass for the physics, and such steps say so.

## Test

`tests/agent/generated_models_test.cpp`.

## What lost

Going by the causes at any point lost a step: a rank that is late in the physics may be charged all of it.
