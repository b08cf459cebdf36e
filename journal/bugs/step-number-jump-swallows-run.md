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

`test_step_numbers_may_jump_as_far_as_a_long_goes` in `tests/e2e/test_mpi_step_shapes.py`.

## Cost

`list step` gives a long gap as one line. A dropped entry may now hold 2^56 generations: at 2^40, one jump of 2^62 made four
million entries. An older reader refuses such an entry.
