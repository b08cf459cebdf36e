# delay-outside-range-misranks

With `--from` and `--to`, a delay just outside the range can put the wrong node first in `top`.

Fixed. Found by a model testing 1593be0.

## How it showed

Node 1 loses 200 ms in step 130 and node 2 loses 40 ms in step 135. If another node lost 300 ms in step 110, `top --by
node --from 120 --to 140` puts node 2 first, and says that mending node 1 would gain about 2 ms. Without that third
delay the order is right. It shows on real processes too. In simulated runs with single delays, 210 random ranges gave
43 rows whose `gain_ns` was under 70% of the truth, and three for nodes with no delay in the range, called always slow.
The 30 whole runs gave none. The viewer's zoomed tables come from the same code.

## Cause

In `src/query/costs/standing.cpp` a node's work is that of whole slices, which are a second long and longer in a long run, but
its `caused_ns` is only that of the range. A cause outside the range is thus work that nothing explains, and
`shadow.cpp` takes it for a hidden rival.

## Fix

For a range, slices are as long as the windows of totals that it touches, and the causes of the generations beside it are taken out of
the nodes' usual time too. A delay beside the range that held nobody up still passes for a rival.

## Test

`test_a_delay_outside_the_range_changes_no_ranking` in `tests/e2e/test_spells_and_ranges.py`.
