# longer-solves-are-charged-until-usual

Fixed. Found by a model testing 1593be0.

## How it showed

A solver tripled its iterations for half a run and lost 1.29 s. `top --by op` showed 150 ms.

## Cause

A step is held against the latest 64, and drift looked only at the length of a run.

## Fix

`src/query/costs/more_runs.cpp` holds spells of longer steps against the early ones, and charges the ops that run oftener, with their calls: 1.26 s. It is capped
by the net growth of all regular ops, since the path may only have moved to other ranks. Stored runs gain too.

## Test

`test_a_solver_is_charged_its_further_iterations_after_they_have_become_usual` in `tests/e2e/test_mpi_one_account.py`. It asks for `drift_ns`, since on a loaded machine other delays made up the sum without the fix.

## Cost

`top` reads the steps' summaries in 32 parts, and the path of each longer spell.
