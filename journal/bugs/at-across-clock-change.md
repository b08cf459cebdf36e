# at-across-clock-change

Fixed. Found by a model testing 1593be0.

## How it showed

After summer time ended, a time from the viewer's axis found a step an hour away.

## Cause

The viewer used the zone of the run's start, and `--at` that of the moment.

## Fix

Both use the zone of the start, as the manual said.

## Test

`test_a_run_keeps_its_zone_when_summer_time_ends` in `tests/e2e/test_time_of_day.py`.
