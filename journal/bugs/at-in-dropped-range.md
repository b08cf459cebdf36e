# at-in-dropped-range

Fixed. Found by a model testing 1593be0.

## How it showed

`why --at` a moment among 600 dropped steps gave the next saved, healthy step.

## Cause

It took the first saved generation that ended after the moment, whether or not that had begun.

## Fix

It names the dropped range, with status 2. A single dropped generation is the answer itself.

## Test

`test_a_moment_among_dropped_steps_is_no_later_step` in `tests/e2e/test_time_of_day.py`.
