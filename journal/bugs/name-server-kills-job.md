# name-server-kills-job

Fixed. Found by a model testing 1593be0.

## How it showed

With `mpiexec -nameserver`, the second job aborted under MPICH 5, and none was recorded under MPICH 4.0.

## Cause

The roll call's names were the same in every job, and stayed published, so ranks reached different verdicts. Hydra 4.0's
server also reports success for a name that it lacks.

## Fix

Names hold the job's size and the address of its `mpiexec`, and are withdrawn in an order that leaves no misleading
rest. Only `yes` and `no` count as answers.

## Test

`test_jobs_that_share_a_name_server_are_all_recorded` in `tests/e2e/test_mpi_harmless.py`.

## Cost

Two barriers in `MPI_Init` under Hydra.
