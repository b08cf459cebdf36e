# caught-mpi-error-misnumbers-generations

Fixed. Found by a model testing 1593be0.

## How it showed

After an error handler threw, one rank's later collectives were skipped, and generations paired different calls.

## Cause

A wrapper was taken to be live while its return address was still on the stack, where a later frame can leave it
unwritten. A collective that the library refused on one rank was counted too, with the same effect.

## Fix

The stack is unwound to see whether the wrapper is live. A collective that returns an error about its arguments is taken
back.

## Test

`test_collectives_in_and_after_an_error_handler_count` and
`test_a_collective_that_is_refused_on_one_rank_is_no_generation` in `tests/e2e/test_mpi_matching.py`.

## Tried

A collective whose handler throws or jumps is still counted, since its error cannot be seen. That is right if it had
begun, and wrong if it was refused on only some ranks.
