# at-ignores-set-up

Fixed. Found by a model testing 1593be0.

## How it showed

After 4 s of set-up, `why --at` gave step 250 for step 100.

## Cause

The run's stored start is its launch, but records count from `start()`.

## Fix

Node 0 stores the time between the two as its first piece of totals, which older readers pass over. Commands and the viewer add it.
Moving the records' origin was rejected, since drift is judged from the first seconds of the totals. A field in the run's row was too,
since that row is written before `start()`.

Cost: a runtime or C API run that an earlier release stored has no times of day any more, as its set-up is not known. `+90m` still works.

## Test

`test_a_long_set_up_does_not_shift_times_of_day` in `tests/e2e/test_time_of_day.py`.
