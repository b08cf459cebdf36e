# lower-step-mark-not-ignored

Fixed. Found by a model testing 1593be0.

## How it showed

A number that did not rise moved the step before it.

## Cause

Marks were held against the highest of earlier turns only, and used in the order of their numbers.

## Fix

Each rank's marks must rise in its own order, and one that comes after a higher one from any host is left out.

## Test

`test_marks_keep_their_order_between_hosts_and_lower_ones_change_nothing` in `tests/e2e/test_mpi_step_shapes.py`.
