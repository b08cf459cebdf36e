# mpix-collectives-not-recorded

Fixed. Found by a model testing 1593be0.

## How it showed

Open MPI 4.1's `MPIX_Allreduce_init` and its like made no generations. A communicator whose name began with `(steps)`
could not be read.

## Cause

The preloaded library knew only the standard's names, and the name of the steps' log was not reserved.

## Fix

It takes the `MPIX_` name where the library lacks the other. Such a communicator keeps the name that its making gives
it. Outside MPI, such a barrier is told from the steps' log by its id (`tests/e2e/test_odd_replays.py`).

## Test

`test_persistent_collectives_started_in_different_orders` and
`test_a_name_is_the_one_that_the_lowest_rank_had_at_its_first_generation` in `tests/e2e/test_mpi_matching.py`.
