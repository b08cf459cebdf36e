# communicator-name-turns-on-timing

Fixed. Found by a model testing 1593be0.

## How it showed

A communicator had one name or another from run to run.

## Cause

The name was whatever had been read when its barrier was first needed: too early if others waited for the lowest rank,
and too late if it was renamed at once.

## Fix

Names after the lowest rank's first generation are ignored. One before it moves the communicator off a barrier that was
made only for `status`.

## Test

`test_a_name_is_the_one_that_the_lowest_rank_had_at_its_first_generation` in `tests/e2e/test_mpi_matching.py`.

## Cost

That barrier stays listed, with no generation.
