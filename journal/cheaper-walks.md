# Cheaper walks

Models measured this, on a virtual machine whose other cores were busy with builds. [walks-between-hosts.md](walks-between-hosts.md) has the earlier changes.

## The problem

At 40 sums a second every generation is walked. With 8 ranks of `bench/mpi/halos.c`, `perf` put 71% of the agent's samples in walks, which was 5 us for each exchange.
Counts of instructions in the simulator had hidden the three largest causes.

| Found | How |
| --- | --- |
| Half of a walk was surveys of runs that were 20 to 100 us late. There were ten in a walk, of six peers each, and nearly all found the timer's tick. | A log of each survey |
| Reading an entry took 50 ns, with its line in the cache. `std::optional` of a struct with bit-fields was put together on the stack, and each load waited for narrower stores. | `perf annotate` |
| The search for a slow rank never ended. One path in 15 charges several runs of one rank by chance, and one in 2.5 s kept it going. So every walk had six free crossings, and followed every wait on its host. | A log of each walk |

## Each change

Samples at 20 kHz in 10 s, one run each, and not in turns. The machine's noise decides how much there is to survey: a later run of the last build had 2,980 in all. So the first two rows are rough.

| Change | Part | Before | After |
| --- | --- | --- | --- |
| Two neighbours settle a tick, if the run follows no other late ones (`interrupts.cpp`) | Judging work | 1,945 | 490 to 790 |
| A wait's peers are fetched together, and a search needs most paths to find a slow rank | Following waits | 714 | 330 to 420 |
| One loop over usual stretches, with their shares summed by op (`pass_usual_stretches`) | The rest of a walk | 1,080 | 1,100 to 1,180 |
| Entries as plain fields (`MaybeEntry`) | The same | 1,100 to 1,180 | 390 |
| All | The agent's process | 5,242 | 2,340 |

**The loop alone gained nothing,** though it ran far fewer instructions. `WalkCost.OfOneHost` went from 8,200 instructions for an exchange to 5,800, which says little about either.

Two neighbours that were late by chance hide one run's excess of under 100 us. By itself that was never charged to a rank. A rank that is late in run after run is still surveyed.

## Long ops, and ops that sleep

| Found | Change |
| --- | --- |
| With ops of 2.5 ms, an eighth of a walk went to reading the headers of a rank's 128 stack samples, each in a page of its own, for every run on the path. | Their times are remembered (`sample_times.h`). |
| For three earlier runs of an op that sleeps, up to 512 routine stretches and a minute's notable ones were copied, and held until the next turn. Under ThreadSanitizer, with `restarts.c`, that and the like search for an op's usual time were 15% of the agents' samples. | A few of the op's periods are searched first. The result is the same. |

The first was not timed by itself. With the second, those searches are 4% of the samples.
**That did not make `test_successors_number_persistent_and_remade_collectives_alike` quicker under ThreadSanitizer:** 22, 11, 13 and 11 s, against 10, 10, 10 and 18 before, on a crowded machine.
The first agent still takes its whole core there, and three fifths of the agents' time is for the 3,000 communicators that the program makes in a second.

## On an idle machine

24 ranks at 40 sums a second on 32 AMD EPYC cores, in three rounds that took turns. The later build, 3115677f, also walks every generation that lost a millisecond, saves ranks' waits, and has cheaper wrappers.

| In percent | One host | Twelve hosts | Control |
| --- | --- | --- | --- |
| Held in runs of 4 s, at ec2742be | 1.22, 1.13, 1.09 | 2.10, 1.33, 1.11 | |
| Held, now | 1.19, 1.10, 0.79 | 1.60, 1.28, 1.28 | |
| Slowdown of whole runs of 20 s, now | 0.2, 1.8, 0.3 | -0.8, 2.8, 0.9 | -3.0, 0.6, -1.8 |
| The same against the control's run | 3.3, 1.2, 2.2 | 2.3, 2.2, 2.8 | |

**The gain in held time is not shown, and the aims of 0.5 and 0.8 are missed.** Two plain runs differed by up to 3%, so these do not show that the slowdown is under 2% either.
The changes were chosen by profiles of 8 ranks on a busy Intel machine, where ticks are long and many. No profile was taken on this one, and that should come next.

## What is left

From the kernel's record of context switches, for 8 ranks. A burst comes every 320 ms, so 0.32 ms is 0.1% held.

| Part of a burst | ms | Why it was left |
| --- | --- | --- |
| Surveys of brief runs in which some peers were late and some not, and the first five waits of each walk | 0.5 to 1 | Fewer voters or hops would change what small causes are charged. |
| Reading all of rank 0's entries for its timed calls | 0.2 to 0.4 | It is bound by memory. Between hosts it could follow the walks' first messages, but a ring that comes round ends the timing for good. |
| The shipper, and then the collectors up to their sync | 0.9, and 2.3 when a row is packed | It overlaps the agent's turn, and is now as long. |
| The collectors after their sync: replies, summaries, and a question to each peer every second | 0.2 to 0.8 | The disk decides when that is. Summaries in the write's own commit, and fewer questions beside a job, would each gain about 0.05%. |
| Three light steps | 0.2 | |
| Between four hosts, the kernel's part of sending, sleeping and waking | Two fifths of the agents' time | |

A program that makes thousands of communicators a second has one part more: a checkpoint saves all that were freed in its turn, which was a tenth of the agent's time.
To take it before the turn's reading would mend that, and make ranks keep their arrivals a turn longer.

## Tests

`test_walks_over_exchanges` allows 6,500 instructions for an exchange, where it allowed 9,000. No test was rewritten.
