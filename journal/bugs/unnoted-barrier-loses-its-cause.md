# unnoted-barrier-loses-its-cause

Fixed. Found by a model that read the bounds. It was never seen in a run.

## Cause

A node noted where the open generations of 65,536 barriers began. A summary took what a further one needed for unneeded, and evicted it
without a word. That generation's chain could then name a smaller delay.

## Fix

A node always notes the barriers whose triggers it gets. Once it has had to leave out another, it takes any place for a start, so
that each evicted delay that no later one outdoes [can be fetched](many-open-barriers-drop.md).

## Test

`tests/inband/start_table_test.cpp`.
