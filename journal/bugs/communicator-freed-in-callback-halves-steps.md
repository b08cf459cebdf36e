# communicator-freed-in-callback-halves-steps

Fixed. Found by a model testing 1593be0.

## How it showed

A communicator that a delete callback freed in each step became two barriers, and step numbers were halved.

## Cause

Every call inside another was taken for the library's own.

## Fix

A call inside another is the program's if the stack has a frame of the program's between the two. So is any inside a
call that duplicates or frees, since a callback that ends in a call may leave no frame. A communicator is forgotten only
after its callbacks have run.

## Test

`test_a_communicator_that_a_callback_frees_in_each_step_is_one_barrier` in `tests/e2e/test_mpi_matching.py`.

## Cost

One unwinding for each call in a callback, and for the first of each kind that the library makes itself.
