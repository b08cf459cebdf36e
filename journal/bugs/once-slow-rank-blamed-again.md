# once-slow-rank-blamed-again

Fixed. Found by a model testing 1593be0.

## How it showed

A rank that was slow in one output step was charged for later ones in which all ranks were.

## Cause

The judge remembered who was once slow alone in an op, and overruled the walk. Seldom work was likewise shared out by
the ranks' earlier runs.

## Fix

The memory counts only where the walk did not ask the other ranks, and is erased when it finds that they did alike. Long
seldom ops are shared out by their runs in that generation.

## Test

`test_a_rank_that_was_slow_once_is_not_charged_when_all_are` in `tests/e2e/test_mpi_step_shapes.py`.
