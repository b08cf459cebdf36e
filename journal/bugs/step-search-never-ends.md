# step-search-never-ends

Fixed. Found by a model testing 1593be0.

## How it showed

On a loop whose collectives go A A B B, rank 0's agent spun for ever, and the rest of the job was lost.

## Cause

By the medians of their runs, each call was the loop around the other, and the search went outwards without end.

## Fix

A loop around a call must be made at most four fifths as often, so the search ends. Two to four calls in a row and then
as many of another are now one step.

## Test

`EndsForAnyOrderOfCalls` and `CallsInRuns` in `tests/agent/step_search_test.cpp`.
