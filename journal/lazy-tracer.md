# Logging an op, and stamping only what decides

## Problem

On 1,000 processes and 32 cores, profiling still cost 0.9 to 4.7% of a step ([an-op-on-a-crowded-core.md](an-op-on-a-crowded-core.md)), against a promise of 2.
Three designs were left to try: a lazy tracer, kernel stamps only where they decide something, and walks and questions in bulk. Models made all the measurements, on virtual machines.

## What each could gain at most

Parts were left out at full size (`alternatives/lab_switches.patch`, with the first three changes below), on graph 4417 and an idle 32-core AMD EPYC VM. Each row has nine runs of 140 steps,
in random order. A step takes 33.0 ms with profiling off. Standard errors are about 0.4 points.

| Left out | Slowdown, % |
| --- | --- |
| Nothing | 2.8 |
| Walks, questions, records and the collectors' writes | 3.3, or 2.8 without one slow run |
| Outliers, the ring and all judging of ops too | 1.8 |
| Stamps, and the origins in mail, too | 1.0 |
| Control: profiling off again | -0.2 |

So **walks and questions cost no step time that can be seen**, and asking in bulk was not built. It would save about 60 of a step's 14,000 datagrams.
A tracer that did nothing at all would still leave 1.8%.

## What a wake-up touches

A build that logs one node's loads and stores ran graph 4417 on 130 nodes, without walks, once before the changes and once after. It sees neither libc nor the kernel, nor constants.

| In a step, of about nine wake-ups | Off | On | Off, after | On, after |
| --- | --- | --- | --- | --- |
| Distinct lines | 509 | 692 | 511 | 744 |
| Distinct pages | 31 | 44 | 30 | 41 |
| Lines, counted anew at each wake-up | 1,690 | 2,134 | 1,731 | 2,200 |
| Pages, the same | 199 | 229 | 192 | 218 |

So the changes save a few pages, and the log adds lines. Before them, of the added lines, 95 are origins that events pass on, 145 the tracer's own, and about 80 brackets and stamps. The added pages were the ring's and the kinds' (19), slots for stalls (5), and `malloc`.
`perf annotate` showed three more: placing a stamp, reading the clocks and ageing a bracket each waited for one number in a page of constants.

## Changes

Two profiled runs of 130 nodes shared eight busy cores, with node n of both bound to one core. The figure is the change in a node's CPU time a step, in us, with one standard error over 5 to 22 rounds.
Profiling adds about 50 there without walks, and at full size 17 us go with one point. Without the binding, the error of three rounds was three times as large.

| Change | us | Kept |
| --- | --- | --- |
| Constants linked beside the step's code; outliers encoded on the stack, and a lone stall kept in place; the first 24 kinds in the hot heap | -4.0 ± 1.5. By `perf` the constants are about 3. Apart they were within the noise. | Yes |
| **An op goes into a log in the hot heap, and 14 at once into the ring** | -3.8 ± 1.6 | Yes |
| Two fewer counts of owners an op, the workers' log fetched early, and a search of the heap with fewer branches | +1.9 ± 2.0, and with four workers +0.1 ± 2.3 | Yes, though no gain is shown |
| Transmit stamps every 500 ms, and every 100 for 0.3 s after two arrivals were within 20 us | -4.7 ± 2.5 | No |
| Receive stamps only on the tree's edges, with a second socket for mail | +7.1 ± 3.8 | No |
| All of a node's memory in huge pages, in two rounds without the binding | +7, on and off | No |
| For comparison: no transmit stamps | -5.5 ± 3.1 | |
| No stamps at all | -10.5 ± 1.8 | |
| No outliers, ring or judging, in place of the log | -11.5 ± 3.1 | |

All that was kept, against the start, read -4.9 ± 1.8 in seven rounds, which is less than the sum of its parts. With profiling off it read -1.3 ± 2.9.

## How lazy the tracer is

The prototype also put off judging, and so its messages had no outliers. Both of its misses came from that: it chose between a queued op's branches by a cheaper rule, and a delay could leave the rings before anything had carried it.
The choice of branch and the outliers are what the next message must carry, so here they stay on the path, by the same code as before. Only what nobody needs until a walk or a question comes is put off.
Any look at the ring empties the log first. So there is no fallback and no second tracer, and no answer can differ.

Judging later too could gain the other 8 us at most, or half a point, less the cost of replaying. To lose nothing it would need a walk whenever a path leaves the steps, before the rings come round. That was not built.

## Why stamps stay

Both designs are in `alternatives/stamps_that_decide.patch`, which applies on top of the switches.

Pacing by closeness cannot gain more than two fifths of what transmit stamps cost: among 130 nodes, 9% of generations were close, and stamps were quick in 60%. More nodes are close more often.
And the first close pair after a quiet time meets the slow pace's brackets, which in the prototype told a gap of 10 us in only 55% of generations.

A second socket must be read after every op, and that call costs more than the stamps do. Mail would also lose its true time of arrival, so a node's wait for its core would read as transit.

## At full size

1,000 processes over UDP on the 32-core VM, on graphs drawn after the tuning, with all generations saved. Each of three rounds has two runs of 100 steps for each build, with profiling on and off, in random order.
The figures are each round's slowdown in percent. In the first round the machine's host kept its cores waiting for 78 s, against 4 and 2. The control is this build against the earlier one, both with profiling off.

| Graph | Before | Now | Control |
| --- | --- | --- | --- |
| 2441 | -0.6, 3.7, 2.8 | 3.4, 3.2, 2.0 | -3.4, 0.9, 0.5 |
| 28772 | 20.9, 3.6, 3.3 | 4.4, 2.7, 3.4 | -1.3, 0.1, -0.1 |
| 29701 | 1.3, 3.5, 2.9 | 3.5, 2.8, 2.7 | -1.5, 0.2, 0.4 |
| 2441, four workers | | 6.0, 5.9, 4.3 | |

In the quiet rounds the mean went from 3.3 to 2.8. The control's mean there is 0.3, so a gain is not shown at this size: the profiled steps differ by 0.2%. **The promise of 2% is missed.**
corrin on 4,096 processes took 66.3, 59.9 and 58.0 ms a step, against 54.6, 50.5 and 50.0 with profiling off. The aim of 55 is missed too.

| What is left, in points of a step | Size | Floor |
| --- | --- | --- |
| The tree's record, clock readings, and origins in events | 1.0 | About 0.5, by the prototype's 9 us |
| Stamps, and origins in mail | 0.8 | About 0.3, for receive stamps, which tell a wait for a core from transit |
| Judging ops, and carrying outliers | 1.0, before the log | About 0.3, for a line an op |
| Walks, questions and collectors | Not seen | |

The floors are estimates from CPU times. Under 2% needs a third of all this gone, and no design is known that does so with the same answers.

## Tests that were rewritten

`Ring.KeepsRecentOpsAndOlderArrivals` now adds through the log, and counts arrivals at any recent op. `TracedOps` allowed one allocation for an unusual op, and now allows none.
