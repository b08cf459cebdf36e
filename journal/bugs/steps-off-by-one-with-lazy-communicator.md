# steps-off-by-one-with-lazy-communicator

Fixed. Found by a model testing 1593be0.

## How it showed

All step numbers were one too low if the loop's communicator was made at its first use.

## Cause

A barrier's first generation counts from its making, and a short first generation was taken to show a call at the top of
the loop.

## Fix

If the communicator was made inside the loop, the time before its making counts too. That is so if it is made anew, by
the collective's own statement, deeper than the loop's other calls part, or after about one step's work.

## Test

`ACommunicatorThatIsMadeAfterTheFirstWorkPutsNoCallAtTheTop` in `tests/agent/step_search_test.cpp`, and one in
`tests/e2e/test_mpi_step_shapes.py`.

## What lost

Taking any lead-in of half a step to one and a half for that shifted a program with a short set-up, as a model testing
the fix found. It must now be within an eighth, and the collective's own function must make the communicator.

Always counting from the run's start would shift programs that make it early and have the call at the top. A library
that makes it on another line than its only collective, after a long set-up with no collective, still looks like one of
those.
