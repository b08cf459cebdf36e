# causes-cross-a-mark

Fixed. Found by the generated models of `tests/mpi_sim/model.cpp`.

## How it showed

With output at the end of a marked step and a delay early in the next, each step got half of both. After output, a lone
solver's delay read too small by the physics, and output could be named after the physics that followed it.

## Cause

Both parts of a split generation got all its causes. And the op after output is new, though it does a usual op's work.

## Fix

A cause of one run goes to the side on which the chain puts it. What moves to a new op is credited to the usual one, and
does not name the output.

## Test

`tests/agent/generated_models_test.cpp`, with `LASTIN_SEEDS=4000`. Seeds 1202, 1505 and 3112 are always run.
