# numbered-regions-end-the-steps

Fixed. Found by a model testing 1593be0.

## How it showed

With a region name for each step, steps ended at 5,461 without a word.

## Cause

The names filled the rank's table of ops, and after that the loop's collective was `other ops`, with no call.

## Fix

Once the table is three quarters full, new regions are all `other regions`.

## Test

`test_a_region_name_in_every_step_ends_no_steps` in `tests/e2e/test_mpi_step_shapes.py`.

## The same by call sites

A program with over 16,383 pairs of call sites before its loop still filled the table. The last 1,536 ops are now kept for collectives, which then take one each:
`test_collectives_keep_their_names_after_odd_stacks[pairs]` in `tests/e2e/test_mpi_call_sites.py`.
