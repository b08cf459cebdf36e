# marked-step-gets-previous-steps-work

Fixed. Found by a model testing 1593be0.

## How it showed

With `lastin_step(n); allreduce; work`, each step showed the work of the one before.

## Cause

Steps were cut at whole generations, and the one that ends after a mark lay nearly all before it.

## Fix

That generation is split at the latest rank's mark. The first part is the last phase of the step before. Both parts get
its causes, and each keeps what it lost against the usual step.

## Test

`test_work_after_a_steps_last_collective_is_that_steps` in `tests/e2e/test_mpi_step_shapes.py`.

## Cost

A marked step's `triggered_ns` is now the next mark's time, and not its last generation's.

## What lost

Giving the whole generation to the side with more of it leaves a step with no generation whenever output ends the step
before.
