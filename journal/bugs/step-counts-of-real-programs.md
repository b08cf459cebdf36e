# step-counts-of-real-programs

Fixed. Found by a model testing 1593be0.

## How it showed

Quantum ESPRESSO had 143 or 160 steps for 40, and LAMMPS's qeq 7 for 500. A loop that goes A A B counted two steps for
one. Nothing said that the numbers were a guess. The melt's 5 for 250 is [steps-without-a-collective](steps-without-a-collective.md).

## Cause

Quantum ESPRESSO nests three loops on several communicators, and the one with most turns won. The qeq input has five runs
with a solver each, which passed for five solves. A A B is also a step with output in every second turn.

## Fix

- Loops on barriers of one size are held against each other, by the rules for two calls on one barrier.
- A few runs of round lengths are no solves, and a call that goes on through a change of solver is preferred.
- A A B is one step if the stages are whole, and B has some work and is not named like output.
- If a first generation holds the set-up, the generation after the loop tells whether the call is at its top.
- Where another reading fits, the steps carry a sentence on it, as the source of their call's label. No format changed.

Both programs now have their own counts.

## Test

`tests/agent/step_search_test.cpp`, and `tests/agent/generated_models_test.cpp`, in which a wrong count without that sentence fails.

## Cost

Output in every second to fourth step, if it has work and no telling name, is now one step with stages, and says so.

## What lost

A model testing this fix found three regressions, all mended. Output at fixed model times on a library's communicator
became the steps, so did a check in every second step, and a loop that a driver enters from two lines became two.
A fault test found that steps were split at another barrier's calls that came before their own.

Taking a function named like a solver for one: many codes call their whole time stepper so.
