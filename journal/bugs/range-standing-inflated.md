# range-standing-inflated

Fixed. Found by a model testing f195e2d. 1593be0 has it too.

## How it showed

`top --by node --from --to` gave an `all_standing_ns` of 1.2 to 1.6 times the truth for ranges of about 100 steps.

## Cause

It counted all runs in the slices of time that the range touches.

## Fix

A slice counts by its share within the range. The evidence still comes from whole slices, and a range of under four slices still has no such figure.

## Test

`test_a_ranges_standing_excess_is_that_of_its_own_steps` in `tests/e2e/test_accounts.py`.
