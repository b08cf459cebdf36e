# host-steps-counted-per-node

Fixed. Found by a model testing 1593be0.

## How it showed

A host whose four nodes were late in the same fifth of the steps was "always slow".

## Cause

Its count of steps was the sum of its nodes'.

## Fix

`host_steps.cpp` counts generations, from summaries where they tell and else from records.

## Test

`test_a_step_counts_once_for_a_host_of_several_causes` in `tests/e2e/test_one_account.py`.
