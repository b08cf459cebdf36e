# ended-slowdown-reads-as-drift

`top` reports a slowdown that has ended as drift, with a last time that no run took.

Fixed. Found by a model testing 1593be0.

## How it showed

An op takes 10 ms on all nodes, then 15 ms for 3,000 steps, then 10 ms for the last 2,000. `top --by op` says "drift"
and "grew from 10.0 ms to 11.5 ms". On real processes it said "grew from 10.2 ms to 10.4 ms" beside a cost of 24% of the
run. If the slowdown lasts to the end, the figures are right.

## Cause

`add_drift` in `src/query/costs/standing.cpp` takes `late_ns` from the last slice that was slower at all, which is the one in
which the slowdown ended.

## Fix

If the op's last slice is within a twentieth of its early time, the row is `recurring` and has no early and late times. Its cost stays.

## Test

`test_a_slowdown_that_ended_is_given_no_false_last_time` in `tests/e2e/test_spells_and_ranges.py`.
