# first-step-holds-lastins-start

Fixed. Found by a model testing 1593be0.

## How it showed

A healthy step 1 had about 10 ms unexplained, and led `top`.

## Cause

The world's first generation counted from the agent's start, which is inside `MPI_Init`.

## Fix

It counts from when rank 0 left `MPI_Init`.

## Test

`test_the_first_generation_leaves_out_lastins_start` in `tests/e2e/test_mpi_one_account.py`.

## Tried

Not built: a cause of kind `profiler` for that time. It would outrank a real delay in the first generation.
