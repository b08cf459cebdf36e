# marked-steps-end-with-their-communicator

Fixed. Found by a model testing the fixes.

## How it showed

Marked steps stopped when their communicator was replaced, and later ones read "the run ended before it".

## Cause

The barrier was chosen once.

## Fix

Other barriers' generations are held while it has none. If marks go on for a minute, or to the end, a new log begins, and `why` and `list` go on into it.
Numbers that are skipped between two logs are dropped in the first, so a follower knows when that is complete.

## Test

`test_marked_steps_outlast_their_communicator` in `tests/e2e/test_mpi_step_shapes.py`, and
`MarkedStepsAreListedThroughEachBarrierThatTheyMoveTo` in `tests/query/step_numbers_test.cpp`.

## What lost

Moving after 2 s split a run whose world collectives only paused into nine logs, as a model testing the fix found.

Going on in the same log: `profile` and `compare` read a range of steps as one barrier's generations.
