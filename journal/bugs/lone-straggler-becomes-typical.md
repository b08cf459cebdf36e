# lone-straggler-becomes-typical

Fixed. Found by a model testing 535f446.

## How it showed

One node crawled through a step for 30 s, and was charged 6.5 s.

## Cause

The others waited, so all reports held only its runs, and passed for a change of all nodes.

## Fix

A report says which 64ths of the nodes its runs came from, and a change needs over half of those that run the op. Under
MPI those are ranks.

## Test

`OfOneStragglerNeverBecomesTypical` in `tests/sim/like_work_test.cpp`.

## Cost

Up to 11 bytes for each series in a report.
