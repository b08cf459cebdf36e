# step-number-jump-swallows-run

Fixed. Found by a model testing 1593be0.

## How it showed

After a jump of over 100,000 in `lastin_step`, the step before it held the rest of the run.

## Cause

Such a mark was ignored, to bound the drops, and then so was every later one.

## Fix

The limit is gone. Collectors write no summaries inside a dropped range of 16,384 or more, and their scrub and readers
pass over it in one move: else a jump of billions would fill the disk.

## Test

`test_step_numbers_may_jump_by_trillions` in `tests/e2e/test_mpi_step_shapes.py`.

## Cost

`list step` gives a long gap as one line. Numbers over 2^56 are still ignored.
