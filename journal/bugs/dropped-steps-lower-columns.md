# dropped-steps-lower-columns

In "Where the time went", a column next to dropped steps shows too short a mean step.

Fixed. Found by a model testing 1593be0.

## How it showed

The collectors are stopped for 3 s of a run whose steps take 2 ms, with a small buffer. The column in which the drops
begin is a fraction of its neighbours' height, and its tip gives a step of under 1 ms.

## Cause

`column_json` in `src/query/commands/profile/breakdown.cpp` gives the column's own `first` and `last`, but the `from_ns` and `to_ns` of
its saved steps. `web/src/time/Parts.tsx` divides that time by all the steps.

## Fix

A column reaches from its first saved step to its last, so its count and its time are of the same steps.

## Test

`test_a_column_with_dropped_steps_shows_a_true_mean_step` in `tests/e2e/test_viewer_figures.py`. It uses a stored gap, so it shows the bug every time.
