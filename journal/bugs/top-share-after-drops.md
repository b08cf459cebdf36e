# top-share-after-drops

Fixed. Found by a model testing 1593be0.

## How it showed

After an outage a slow node had five times its share, in "1,986 steps of 371".

## Cause

Totals go on through an outage, and were divided by the saved generations' time.

## Fix

The standing excess is scaled to the saved part of the path.

## Test

`test_a_slow_node_is_not_charged_for_dropped_steps` in `tests/e2e/test_one_account.py`.
