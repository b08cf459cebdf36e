# marked-step-phases-are-the-next-steps

Fixed. Found by a model testing the fixes.

## How it showed

A delay after a marked step's last collective was in the next step's table of phases, and in its margin.

## Cause

Both were taken from whole generations.

## Fix

Each step has only its part.

## Test

`test_a_marked_steps_phases_add_up_to_it` in `tests/e2e/test_mpi_step_shapes.py`.
