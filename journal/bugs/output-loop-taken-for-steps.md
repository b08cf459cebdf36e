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
