# compare-counts-pipeline-twice

Fixed. Found by a model testing 1593be0.

## How it showed

With two generations in flight, an untouched op read 54 ms on the path of a 25 ms step. `profile --by node` had twice the elapsed time.

## Cause

A chain is longer than its generation there, and summaries add each link whole.

## Fix

`compare` takes `profile`'s rows. Where the nodes' links add up to more than the path, `profile --by node` takes their times from the windows.

## Test

`test_no_part_exceeds_its_whole_in_any_window` in `tests/e2e/test_one_account.py`.
