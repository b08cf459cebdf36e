# steps-without-a-collective

Open. Found by a model testing 1593be0.

## How it showed

LAMMPS's melt as shipped has 5 steps for 250. `why` and the run's last lines say that each holds about 50 turns.

## Cause

It makes collectives only to print, and a step needs a generation.

## Fix

None. Steps would have to be cut from messages and walked without a generation, and 50 steps with a printout still
look like one step with 50 sub-steps.

## Test

`tests/e2e/known/test_steps.py`.
