# late-range-hides-drift

After a set-up of over 2 s, `top` shows no drift in a late range.

Fixed. Found by a model testing 1593be0.

## How it showed

An op grows from 10 to 15 ms on all nodes at step 1,000 of 4,000. `top --by op --from 3000` charges it 5 s of drift. If
the run begins with a set-up of 3 s, it says "No saved step has a cause". On real processes the op was charged 2.0 s
without the set-up, and 117 ms with it.

## Cause

`find_standing` in `src/query/costs/standing.cpp` reads the totals of the run's first two seconds (`kRunStart`) and of the
range. An op that first ran later has its early time taken from the range itself.

## Fix

An op that did not run in the first two seconds gets its own first two seconds from the part of the run that the range skips.

## Test

`test_drift_shows_in_a_late_range_after_a_long_set_up` in `tests/e2e/test_spells_and_ranges.py`.
