# step-at-top-of-loop-is-one-off

Fixed. Found by a model testing the fixes.

## How it showed

`--step-at`, with the call that `why` named, put step 50's delay in 51.

## Cause

Only found steps knew that the call is at the top of its loop.

## Fix

If the text names that call, the reader cuts as the recorded steps were cut.

## Test

`test_naming_the_call_that_was_found_gives_the_same_steps` in `tests/e2e/test_mpi_step_shapes.py`.
