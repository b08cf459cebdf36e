# marked-steps-end-with-their-communicator

Fixed in part. Found by a model testing the fixes.

## How it showed

Marked steps stopped when their communicator was replaced, and later ones read "the run ended before it".

## Cause

The barrier was chosen once.

## Fix

Other barriers' generations are held while it has none. If marks go on for a minute, or to the end, a new log begins, and `why` looks there too.

## Test

`test_marked_steps_outlast_their_communicator` in `tests/e2e/test_mpi_step_shapes.py`.

## What lost

Moving after 2 s split a run whose world collectives only paused into nine logs, as a model testing the fix found.

Going on in the same log: `profile` and `compare` read a range of steps as one barrier's generations.

## Still open

`list step` lacks the later steps, and with `--from` and `--to` says that "the run ended before" them.
See `test_marked_steps_that_outlast_their_communicator_are_listed` in `tests/e2e/known/test_steps.py`.
