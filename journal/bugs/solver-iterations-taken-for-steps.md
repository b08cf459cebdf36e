# solver-iterations-taken-for-steps

Fixed. Found by a model testing 1593be0.

## How it showed

With one collective in the program, each solver iteration was a step.

## Cause

Only a second call could show a loop around the solver.

## Fix

Runs of short turns with longer work of all ranks between them are steps. A step begins at a long gap, but not before
the usual number of iterations, or half of it if that varies, so that a delay in the solver adds no step.

## Test

`SolverAlone` in `tests/agent/step_search_test.cpp`, and `StepModels` in `tests/agent/step_models_test.cpp`.

## What lost

Long gaps alone would take the time slices of a crowded machine for steps, so what a walk put on a pause or on one rank
does not count in the search.
