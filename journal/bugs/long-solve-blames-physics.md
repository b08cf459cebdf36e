# long-solve-blames-physics

Fixed. Found by a model testing 1593be0.

## How it showed

A solve of 100 iterations for 5 was put on the physics before it.

## Cause

Extra runs were charged to the op of the first generation that ever ended at the call, unless an unwalked row replaced
it.

## Fix

They go to the op of the leg that ran more often, at that leg's pace.

## Test

`ALongerSolveNamesTheOpThatRanMoreOften` in `tests/agent/step_causes_test.cpp`.
