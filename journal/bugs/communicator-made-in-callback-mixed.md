# communicator-made-in-callback-mixed

Fixed. Found by a model testing 1593be0.

## How it showed

Collectives on a communicator that a copy callback had made were lost, or saved as those of a freed one with the same
handle.

## Cause

Every call inside another was taken for the library's own.

## Fix

A call inside another is the program's if the stack has a frame of the program's between the two. So is any inside a
call that duplicates or frees, since a callback that ends in a call may leave no frame. A communicator is forgotten only
after its callbacks have run.

## Test

`test_communicators_that_callbacks_make_use_and_free` in `tests/e2e/test_mpi_matching.py`.

## Cost

One unwinding for each call in a callback, and for the first of each kind that the library makes itself.
