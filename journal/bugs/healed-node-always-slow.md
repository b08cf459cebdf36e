# healed-node-always-slow

`top` calls a node that was slow for a short spell "always slow", and charges it in ranges where it was healthy.

Fixed. Found by a model testing 1593be0.

## How it showed

Node 3 of 8 is 1 ms slower, within the jitter, in the first 100 of 6,000 steps. `top --by node` calls it always slow,
from step 0 to 5,999, and charges 206 ms for the 100 ms that were injected. With `--from 3000` it is still always slow,
for 62 ms. Without the delay there is no row. On real processes, a node that was slow in 80 of 700 steps was always slow
too.

## Cause

In `src/query/costs/standing.cpp`, one slice is enough for `is_slow`, and the run's first two seconds are among the slices of
every range. `slowness_of` then sums the positive half of the jitter of all slices, which also stretches the span that
decides the pattern.

## Fix

`op_judge.cpp` finds a node's slow spells by binary segmentation, and charges only those. If the slices between them are three standard
errors slow together, all count.

## Test

`test_a_node_that_was_slow_at_first_is_not_always_slow` in `tests/e2e/test_spells_and_ranges.py`.
