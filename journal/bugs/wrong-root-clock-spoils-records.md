# wrong-root-clock-spoils-records

Fixed. Found by a model that fuzzed the C API's `root_clock` messages. It was never seen in a run.

## Cause

Damaged bounds that decoded put a time out of range into the node's own records, and their receiver blamed the program's transport.

## Fix

Such a time is left out, as before the first bounds have come.

## Test

`BoundsAtTheLimitOfTimeSpoilNoRecord` in `tests/fuzz/root_clock_test.cpp`.
