# rare-op-has-no-state

Fixed. Found by a model testing 1593be0.

## How it showed

An output step in which all ranks sleep had a cause with no `state` and no `stack`.

## Cause

Only a generation's causes were described. This op is usual for its generation, and is a cause only of the step, which knew just its length.

## Fix

A link of 2 ms or more carries its state and stack as far as the step's judge. They are not saved with the link.

## Test

`test_output_has_its_state_and_stack` in `tests/e2e/test_mpi_own_code.py`.

## Left

A cause that is made of many short ops takes its state from what the rank lost in the whole generation: `SeldomWorkOfManyShortRunsHasItsState`.
"Little lost, so running" was wrong, since the probe notes only a part of sleeps that are usual for a short op. Those have no state.
An op that was long in its last two runs is not overdue, so it has no stack.
