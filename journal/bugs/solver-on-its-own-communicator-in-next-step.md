# solver-on-its-own-communicator-in-next-step

Fixed. Found by the generated models of `tests/mpi_sim/model.cpp`.

## How it showed

With physics, a check on the world, and then a solver on a duplicate, as PETSc makes, a delay in the solver was the next
step's. If its iterations were long, they were the steps.

## Cause

Steps were cut at one barrier's generations, and the solver lay in the first of the next step.

## Fix

That generation is split at the other barrier's last call, as at a mark.

## Test

`tests/agent/generated_models_test.cpp`.

## Cost

Such a step is saved when the next solve has begun, or 2 s later.
