# suspended-job-blames-a-rank

Fixed. Found by a model testing 1593be0.

## How it showed

The whole job was stopped for 3 s, and in one run of ten a rank was charged all of it.

## Cause

If one rank was stopped at work and the others inside a call, they seemed to have waited for it. In the reverse case it
alone had a pause in the call.

## Fix

Ranks also answer whether a signal stopped them. A stop that all had is of all ranks in an op, and nobody's in a call.

## Test

`test_a_stop_of_the_whole_job_is_no_ranks` in `tests/e2e/test_mpi_step_shapes.py`.

## What lost

Going by each rank's own watchdog alone still charged a rank in 1 stop of 18: the watchdog had not noted the signal. A
rank that was blocked while its agent missed its turns for 250 ms now counts as stopped too.
