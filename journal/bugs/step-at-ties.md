# step-at-ties

Fixed. Found by a model testing 1593be0.

## How it showed

`--step-at` failed with "a number is out of range" once a slow step had a tie.

## Cause

The reader encoded the builder's columns directly. They keep the ties of rows that a walked record stands in for, which
the codec writes and does not count.

## Fix

They go through the batch builder, as recorded steps do. That also keeps them within a batch's limits.

## Test

`test_named_steps_have_their_generations_ties` in `tests/e2e/test_mpi_step_shapes.py`.
