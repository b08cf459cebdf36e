# healthy-physics-is-a-cause

Fixed. Found by a model testing 1593be0.

## How it showed

Physics before a solver was the cause of nearly every healthy step, and hid a real delay.

## Cause

The solver's first iteration holds the physics, and ends with the same op as the others. So it was unusual in every
step, its ops passed for seldom work, and the step copied its causes.

## Fix

A step's generations are summed by leg: the pair of calls between which they lie. A leg's causes lose what the usual
step's leg has of them, and are cut down to what the leg, the phase and the step really lost. Ops with no typical time
are cut first. At the generation, a long one that follows the same call each time, ahead of a solver's iterations, is
held against others like it.

## Test

`WorkThatEveryStepHasIsNoCauseAndHidesNone` in `tests/agent/step_causes_test.cpp`, and `StepModels` in
`tests/agent/step_models_test.cpp`.

## Cost

A delay is no step's cause if the step was within 2% of the usual all the same. Its generation still has it.

## What lost

Subtracting the usual step's causes alone lags: a generation calls the physics a cause only once it has samples, and the
median follows 32 steps later. Mending only the steps left the physics first in `top --by op`, which adds the
generations' causes.
