# step-counts-of-real-programs

Open. Found by a model testing 1593be0.

## How it showed

Quantum ESPRESSO had 143 steps for 40, LAMMPS's qeq 7 for 500, and its melt 5 for 250. A loop that goes A A B counts two
steps for one.

## Cause

The calls do not settle it. A A B is also a step with output in every second turn, and the melt makes a collective only
when it prints.

## Fix

None. A A B B is now one step. For the others, a rule that mends one shape breaks its twin; `lastin_step` or `--step-at`
gives the model's numbers.
