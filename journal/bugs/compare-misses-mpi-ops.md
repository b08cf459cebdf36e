# compare-misses-mpi-ops

Fixed. Found by a model testing 1593be0.

## How it showed

An MPI op grew by 10 ms a step. `compare` gave it +0.3 ms and put another op first. Pauses counted twice, in their own row and in the op's.

## Cause

It summed the links that chains list, and an MPI chain folds most of a long generation.

## Fix

`compare` takes `profile`'s rows (`path_rows.h`). It gained the kinds `barrier`, `scheduling` and `folded`, so that its rows add up to the step.
It also passes over a barrier with nothing in a window, and has `before_op`, so that the viewer links the earlier run by its own op name.

## Test

`test_no_part_exceeds_its_whole_in_any_window` in `tests/e2e/test_one_account.py`.
