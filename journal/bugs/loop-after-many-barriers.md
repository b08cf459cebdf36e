# loop-after-many-barriers

Fixed. Found by a model testing 1593be0.

## How it showed

A loop whose communicator came after 256 others had no steps.

## Cause

Only the first 256 were searched.

## Fix

All are. One is held only while it has generations in a search.

## Test

`TheLoopsBarrierMayComeAfterManyOthers` in `tests/agent/step_search_test.cpp`.
