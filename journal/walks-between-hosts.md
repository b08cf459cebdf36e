# Walks between hosts, in few rounds

Models measured all of this, on virtual machines. [cost-of-walks.md](cost-of-walks.md) has the earlier attempts.

## The problem

At 40 sums a second every generation has a chain. With 24 ranks as twelve hosts, lastin held some rank's core for 2.5 to 2.7% of the time, though agents worked in one burst every 320 ms.
With no wait followed between hosts, that was 1.1 to 1.2%. A burst's walks run side by side and share datagrams, so what they cost is the deepest one's rounds, at about 57 us of held time each.

A log of each walk's messages ([patch](alternatives/walk_log.patch)) showed where the rounds went:

| For each walk | Ordinary | Slow by 5 ms | Noisy job |
| --- | --- | --- | --- |
| Questions about posts, of two rounds each | 5 to 6 | 10 to 11 | Not logged |
| Hops | 5 | 9 to 10 | Not logged |
| Surveys of all hosts, of two rounds each | 1.7 | 2.8 | 0.5 |
| Time from the first message of a burst to the last | 6.5 to 7.6 ms | | 9.5 to 11.5 ms |

Seven in ten of the waits that were asked about lasted under 30 us. Nine in ten of the surveys were about a run that was 20 to 70 us late, mostly from the timer's tick, which comes to all cores at once.

## What was built

| Change | Code |
| --- | --- |
| **Legs.** A hop packs its own links and shares, and only copies the earlier ones. Labels go by number. | `path_packing.cpp`, `label_numbers.cpp` |
| **Tours.** The walk itself visits the hosts that may have ended a wait, the likeliest first. It stays with the first whose post came within 25 us of the call's usual time before the end. If its own host has such a post, nobody is asked. | `walker_tour.cpp` |
| **A rule for crossing.** After its first crossing, a walk crosses only for waiting that is a 32nd of the generation, a 16th of its unexplained loss, or 0.5 ms. Lesser waits add up only beyond a 16th of the time. | `crossing_rule.cpp` |
| **Ticks.** A lone run that is under 100 us late, along with its host's other ranks, is not surveyed. | `walker_work.cpp` |
| **Samples.** A survey asks 4 hosts, or 16 about a delay of 1 ms, and all only if that leaves doubt. On one host it stops after 4 to 32 ranks. | `survey_sampling.cpp` |
| No host is asked why a wait went on, if lastin had the waiter's core for seven eighths of it. | `walker.cpp` |

## What each gains

In the simulator (`tests/agent/walk_cost_test.cpp`), on twelve hosts at 40 sums a second. A round is a span of one latency in which any host hears something. All are counts for one second, with the bursts' own messages.
These were taken with two free crossings and no search for slow ranks.

| | Quiet: rounds | Datagrams | Noisy: rounds | Datagrams |
| --- | --- | --- | --- | --- |
| None of the four | 127 | 2,946 | 349 | 5,334 |
| All four | 57 | 759 | 182 | 2,210 |
| Without tours | 69 | 953 | 319 | 4,605 |
| Without the rule | 80 | 1,219 | 189 | 2,426 |
| Without ticks | 63 | 1,085 | 184 | 2,329 |
| Without samples | 57 | 778 | 181 | 2,386 |

On 128 hosts, samples take a delay of all ranks from 374 datagrams to 147.

Held time in percent on an idle machine, in three runs of 5 s. This build had tours, samples, and an earlier rule for crossing.

| | Quiet | Noisy |
| --- | --- | --- |
| Legs only | 2.74, 2.55, 2.47 | 3.45, 3.90, 3.46 |
| Without tours | 2.07, 2.13, 2.26 | |
| Without that rule | 1.98, 1.75, 2.12 | |
| All | 1.94; the other two runs' output was cut off | 2.36, 2.64, 2.26 |
| No wait followed between hosts | 1.09, 1.24, 1.18 | |

## The rule, and a rank that is always a little slow

The first rule crossed for lone waits of 100 us, and for any that kept coming back. It gained nothing, since on a real machine small waits do keep coming back.
Noise makes a rank wait for 4% of the time, and so does a neighbour that is 4% slow. One walk cannot tell them apart.

| Crossings that are free | Quiet: rounds | Generations of 60 that charge a rank which is 5% slow |
| --- | --- | --- |
| 0 | 39 | 0 |
| 1 | 48 | 47 |
| 2 | 57 | 47 |
| 4 | 64 | 59 |
| No rule | 80 | 59 |

So a walk has one, and six in every eighth burst. They keep six for as long as any of them finds such a rank.

## Designs that were not built

| Design | Why not |
| --- | --- |
| Links go home by a message of their own | It wakes the root for every leg. Copying a kilobyte costs less. |
| Neighbours push their posts' times | A prototype measured it as dearer than asking, 2.2% against 1.8. It grows with a host's ranks, and a tour already takes only 1.6 messages for a crossing. |
| Stretches of a path walked side by side | Each needs the rank on which the path enters it. Paths from different ranks merge only after several delays, and on a large grid never. |
| Walks that go on in the next burst | A record would be saved after more than a second. |
| One survey for a rank's like runs in a generation | In a prototype, 5 of 180 planted delays were no longer the first cause. Samples gain most of it. |

## What is left

A noisy job's path really is on twenty hosts in turn, and each leg is a cause. Its walks take about 40 messages, and up to 70. Ranks there wait for a third of the time, so much of what is held costs nothing.

With the rule as it is, a later benchmark on a machine that lost much time to its neighbours finished only one run of each build on twelve hosts: 5.1% held before tours, and 2.0% after.
On one host it showed no gain: 2.7, 3.3 and 3.2% before, and 3.4, 3.4 and 2.7% after. Those runs made 14 to 27 of their 40 sums a second.

## A walk's instructions

A simulated walk over 100 exchanges of 24 ranks took about 700,000 instructions, spread over many functions. These were changed together, but for the last:

- An exchange's brief ops are read in one loop, and a peer's entries are searched once for both directions.
- A wait that will not be followed is passed without reading what it awaited.
- After about eight hops on one host, a walk that has no loss to explain follows only waiting that would be worth a crossing.
- A usual run that is folded gets no stack, and no look at its peers.
- A survey about a run under 100 us late ends once six peers in a row were late too. That took `WalkCost.OfOneHost` from 10,900 instructions for an exchange to 8,200.

The floor is about 700, for its 18 entries. Surveys of the timer's ticks are still the largest part.
On LAMMPS, with 4 ranks on a crowded machine, the agent took 8 ms a second before the last four. Walks were 41% of that, and unwinding 6%.

## Inquiries about seldom work

They still look at every rank. [A patch](alternatives/sampled_seldom_inquiries.patch) asks twelve ranks if the last full inquiry found all alike, and the generation is no longer than that one.
It passes the other tests of the agent. Its own test finds no cause for all ranks, and whether the patch or the test's model is at fault is not known.
