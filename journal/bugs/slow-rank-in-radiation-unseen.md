# slow-rank-in-radiation-unseen

Fixed. Found by a model testing b8ab7e0.

## How it showed

A rank always needed 36 ms for radiation, and the others 30. It cost 180 ms, and was charged under 10.

## Cause

Up to a quarter beyond the peers passed for common.

## Fix

Not if the run is beyond the longest of theirs by 2 ms, a twelfth, and twice their own spread. It is now charged 176 ms.

## Test

`ARankIsChargedOnlyWhatItHadBeyondADelayOfAll` in `tests/agent/walk_test.cpp`.

## Several slow ranks

They hid each other, until [the one split](../one-split.md) held each against the median. See `tests/agent/uneven_ranks_test.cpp`.
