# steps-in-seconds-drop-world

Fixed. Found by a model testing 1593be0.

## How it showed

With step numbers that rose by 86,400, five in six generations of `world` were dropped.

## Cause

Each skipped number was dropped by a call of its own, and those filled the writer's inbox, which all barriers share.

## Fix

The sink takes a range. Overwritten generations go the same way.

## Test

`test_step_numbers_may_jump_by_trillions` in `tests/e2e/test_mpi_step_shapes.py`.
