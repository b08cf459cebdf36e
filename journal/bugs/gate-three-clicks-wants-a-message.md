# gate-three-clicks-wants-a-message

Fixed. Found by whole runs of the tests at 1593be0.

## How it showed

`test_three_clicks_from_the_overview_to_the_injected_cause` found no message in the waterfall, now and then.

## Cause

The test was wrong. On real processes the delayed node can itself be last, and then the right chain has no message.

## Fix

The waterfall must have as many messages as the record, and none only if the delayed node is last. The test also runs on a simulated
run, which must have one.

## Test

The test itself, in `tests/e2e/test_viewer.py`.
