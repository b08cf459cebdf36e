# step-at-takes-the-set-up

Fixed. Found by a model testing 1593be0.

## How it showed

`--step-at` cut two steps from a set-up on `world`, where the model's loop ran on a part of the ranks.

## Cause

It took the communicator with most members that had any such collective.

## Fix

The communicator of the recorded steps comes first.

## Test

`test_step_at_finds_the_loop_on_a_part_of_the_ranks` in `tests/e2e/test_mpi_step_at.py`.
