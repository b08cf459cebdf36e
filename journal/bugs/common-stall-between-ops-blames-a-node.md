# common-stall-between-ops-blames-a-node

Fixed. Found by a model testing 535f446.

## How it showed

On the C API all six nodes spent 300 ms between a trigger and their next op, and the last by microseconds was charged.

## Cause

Peers were asked only about ops.

## Fix

They are asked what their own wait before the same op lost. A stall that both waits share does not count, and a node
that stood still while others ran is not excused.

## Test

`OfGettingToAReadyOpIsNoNodesFaultIfAllStalled` in `tests/sim/like_work_test.cpp`, and `test_time_that_all_nodes_lose_between_ops_is_charged_to_no_node`.

## Cost

A round of questions for each such stall of a millisecond.
