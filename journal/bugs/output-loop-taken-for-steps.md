# output-loop-taken-for-steps

Fixed. Found by a model testing 1593be0.

## How it showed

Output of 150 fields in every 100th step was taken for the time loop.

## Cause

The search began at the most frequent call, and moved outwards only to one that has it in most turns.

## Fix

If another call's turns hold most of the time without it, the search begins there.

## Test

`BurstsOfOutputAreNoStepsHoweverManyCallsTheyMake` in `tests/agent/step_search_test.cpp`.

## What lost

Passing over any call that comes once with each burst took a sub-cycle before a quick solver for the time loop, as a
model testing the fix found. That call must now be in the burst's own routine, and come once in 40 turns or fewer.
