# spinning-waiters-hide-the-culprit

Fixed. Found by a model testing 1593be0.

## How it showed

Ranks that spun on a late rank's flag in a shared window "did alike".

## Cause

They spend as long in the same op as it does, on the CPU.

## Fix

On a rank that has a shared window, such a delay is of all ranks only if the stacks of the host's ranks are in one
function. Otherwise it is `unknown`: a stack does not tell who spins and who works.

## Test

`test_a_rank_that_spins_on_a_late_ones_memory_did_not_do_alike` in `tests/e2e/test_mpi_step_shapes.py`.

## Cost

With a shared window, a true delay of all ranks that is too short for stacks reads `unknown` too.
