# persistent-collectives-paired-by-start-order

Fixed. Found by a model testing 1593be0.

## How it showed

Two persistent collectives that ranks started in different orders got the wrong last rank.

## Cause

`MPI_Start` took the communicator's next number, but MPI matches these by the order in which they were made.

## Fix

Each counts its own generations and is reduced by itself. The root puts them among the communicator's in the lowest
rank's order (`agent/reduce/strands.h`).

## Test

`test_persistent_collectives_started_in_different_orders` in `tests/e2e/test_mpi_matching.py`.

## Cost

On a host other than its root's, a chain that crosses a communicator with persistent generations reads `message`, and
does not name the generation.

## Tried

Not built: a barrier for each, which would halve the steps of a loop that starts two in turn.
