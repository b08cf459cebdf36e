# top-undercharges-equally-slow-nodes

A limit of the method, in docs/answers.md. Found by a model testing 1593be0.

## How it showed

In 300 random workloads of `bench/culprits.py`, 3 of 1,048 culprits were charged less than mending them gained. In the worst, both nodes of a component
are slow from the start, and one is charged 11.7 ms for a gain of 25.3.

## Cause

A node is held against its peers and its own past, and here neither is healthy.

## Tried

[accounting.md](../accounting.md) has the rules that were tried. No record shows what such an op should take, so no reader can be right in both of these cases.
Each pair was simulated with seed 2055, and gave the same records to the nanosecond:

| `radiation` on nodes 6 and 7 | Mending node 6 gains |
| --- | --- |
| 12,000 us, with delays of 3,181 and 3,126 | 25.3 ms |
| 15,126 us, with a delay of 55 on node 6 | 16.6 ms |
| 12,000 us, with a delay of 3,126 on both | 8.7 ms |
| 15,126 us, healthy | Nothing: there is no fault |

The gain beyond the difference is node 6's jitter, which leaves the path once it is far quicker than its peer. A charge that covered the third row would name a healthy node in the fourth.

## Test

`test_nodes_that_are_all_slow_from_the_start_are_charged_only_their_difference` in `tests/e2e/test_spells_and_ranges.py` holds the answer.
