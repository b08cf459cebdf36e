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

## On a busy host

The ninth and tenth outputs of 150 ms had no stack, in a whole run of the tests. The stretch in which they lie had lost its core for 2 to 14 ms over
16 times, which counted as a habit of being long, and a habit is not sampled while the watchdog is over its budget. A habit now takes 16 runs
of about the length that it is allowed. The test's case with slow first steps gives the same history on an idle machine.

## Left

A cause that is made of many short ops takes its state from what the rank lost in the whole generation: `SeldomWorkOfManyShortRunsHasItsState`.
"Little lost, so running" was wrong, since the probe notes only a part of sleeps that are usual for a short op. Those have no state.
An op that was long in its last two runs is not overdue, so it has no stack.
