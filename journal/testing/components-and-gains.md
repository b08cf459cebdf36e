# Testing components and gains

A model that had not written them tested 352d29d, on four cores of a busy machine. The truth was each program's own timers, and for
a gain a plain run with the culprit mended. The promises are those of [docs/coupled.md](../../docs/coupled.md).

## Found and mended

[components-grouped-wrongly](../bugs/components-grouped-wrongly.md), [component-has-anothers-steps](../bugs/component-has-anothers-steps.md),
[gain-takes-in-others-time](../bugs/gain-takes-in-others-time.md), [set-up-waits-count-in-steps](../bugs/set-up-waits-count-in-steps.md) and
[slow-start-hides-longer-solves](../bugs/slow-start-hides-longer-solves.md).

## Written programs

There were 28 jobs of 3 to 7 ranks: coupled on the world, by their roots, through a coupler, in sequence, with an output server, with
interleaved ranks, ensembles, and plain models with rows and columns. With the grouping mended, all 63 components had the right ranks.

| Gains within a fifth, or 2% of the run | Of ranks | Of components |
| --- | --- | --- |
| All shapes, 1 to 3 s, before the coupler's fix | 10 of 20 | 38 of 57 |
| Only couplers and servers, 4 to 7 s, after it | 1 of 9 | 7 of 10 |

So nine in ten was seen only in the simulator. Each measurement was one pair of runs, and two that should agree differed by up to 0.3 s, which is more than
any miss of the second row. But a rank beside an output server was always promised too much, by 0.15 to 0.28 s, at both lengths.
A guess is that the server's last write, which no call follows, is in no window and so passes for slack.

## MITgcm

The ocean had 40 steps and the atmosphere 320 in each, as in their logs. Waits are lastin's, and then the model's timer of its coupling.

| Ocean's and atmosphere's ranks | Ocean | Atmosphere |
| --- | --- | --- |
| 2 and 1 | 3.81 s, 3.70 | 29 ms, 39 |
| 1 and 2 | 1.62 s, 1.59 | 272 ms, 57 |
| 2 and 1, on three namespace hosts | 4.62 s, 4.28 | 75 ms, 79 |

That timer leaves out halos and sums, and takes in the packing of fields. A PMPI wrapper gave the two-rank atmosphere 430 ms in 481,000 calls,
with its set-up and lastin's probe.

## 4,096 ranks

Synthetic stores with 100 ops a rank, all of one executable. Figures are seconds of user CPU time, of one run each.

| Components | `why --component` | `profile --summary` | `profile --by component` | `top --by rank` |
| --- | --- | --- | --- | --- |
| 1, six hours | 0.01 | 1.3 | 1.5 | 1.2 |
| 4, six hours | 0.16 | 1.3 | 1.7 | 2.7 |
| 64, half an hour | 0.24 | 1.0 | 3.0 | 2.6 |

## Other checks

- Two MITgcm stores of 0.2.0 list the same steps, byte for byte, and show their components. Balance, gains and a false drift changed, as meant.
- The change to the profile route's test is sound. Its made-up totals hold none of its records' delays, so a range has no exact truth there.
  The whole run keeps the exact check, and `test_a_nodes_work_holds_only_the_delays_of_the_range` holds ranges.
- A pipeline's cut that is charged twice did not show: not in 150 simulated pipelines at 0.2.0, nor in 24 now.

## Left open

The gains, the atmosphere's waits and its charge were [mended later](../components-and-gains.md#on-real-processes), as was the report's heading. There is no `watch` command.

- A healthy one-rank atmosphere is charged 5 to 8% of a five-second run, half of it in three steps.
- A plain model with a sum on its rows in each step, and one on the world in every fourth, has 75 steps for 300.
- `watch` takes no `--component`, and a report on one component does not name it in its heading.
- With 46 to 68% of its time lost to other processes, the solver's test still failed once: 153 ms of drift for 196. Before the fix, that store gave 66.
