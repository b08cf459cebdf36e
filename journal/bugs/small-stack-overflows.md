# small-stack-overflows

Fixed. Found by a model testing 1593be0.

## How it showed

A task with a stack of 16 KB crashed in its first MPI call.

## Cause

The first call from a site kept three notes and a path on the stack, 4 KB each, and called `realpath`. The sampling
signal ran on that stack too.

## Fix

The notes are members, the path comes from `/proc/self/maps`, and each watched thread gets a signal stack unless it has
one.

## Test

`test_little_of_the_callers_stack_is_used` in `tests/e2e/test_mpi_harmless.py`.

## Cost

1 MB of address space for each watched thread.

## Tried

Not built: switching stacks for the slow path, which would mislead a garbage collector that scans from a signal handler.
