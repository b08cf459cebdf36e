# Tuning the runtime

## How to see a microsecond

At 4,000 steps a second the profiler costs about 10 us a step, and two runs of the same build differ by as much: it
matters which cores the nodes land on. Eight rounds of whole runs could not tell a change from none. So a throwaway
build switched one part on and off every 50 to 100 ms within a single run, on all nodes at once, by a bit of the
processor's counter, and kept the two sets of step times apart. With nothing switched they differ by up to 1.3 us.

corrin on 14 spinning nodes, whose step is about 320 us. The change in the mean step, in three runs:

| Change | us | Kept |
| --- | --- | --- |
| Connected sockets, each datagram sent as soon as it is made | -7.3, -4.7, -6.9 | Yes. Runs with profiling off gain too. |
| Leaving out a trail's peaks while they are unchanged on that stream | -1.5, -1.4, -0.4 (medians: -1.8, -1.6, -1.2) | Yes |
| `SO_TIMESTAMPNS` in place of `SO_TIMESTAMPING` for receiving | -0.9, -0.4, -0.7; again +0.5, -0.4, -2.1 | No: within the noise |
| 64 chores at a time, not 8 | 0.0, +1.9, 0.0 | No |
| 2 chores at a time | +0.2, +0.5, -0.7 | No |
| Yielding after 256 polls, not 16 | -0.1, -0.4, 0.0 | No |

## What the profiler still costs at that rate

The same method, leaving parts out:

| Part | us a step |
| --- | --- |
| The kernel's receive stamps, and placing them on the node's clock | 3.0 |
| Walks and records (half the difference, since they were put off to the other phase) | 2.1 |
| Typical durations, transmit stamps, clock readings in datagrams | Each under 1 |
| The rest: the ring, standings, brackets and their encodings | About 4, in pieces of 0.3 or less a node |

A step's path has six hops in a row, and each pays for a stamp and for the record that it passes on. The aim of 2% is
6.4 us, and stamps and walks alone take 5 of them. A listener that is polling could take its own reading for the stamp.
I did not build that: it would widen the brackets, and call a relay that lost its core a slow message.

Link-time optimisation gave 373 us against 370 to 385 without, in whole runs, and 87 against 93 us back to back. Both lie
within the range of the runs, and every link is slower, so it is off. It did find two types called `lastin::Outcome`.

## Page faults

At 400 steps a second the always-slow node makes a new peak in each step, and ring entries keep each version alive. So
until the ring has gone round, every node's heap grows by a page in a dozen steps. In 960 steps 13 nodes took 1,050 page faults,
against 18 with profiling off. Mail now shares the trigger's copy of the peaks, and workers grow their heaps by 640 kB at the
start. That leaves under 10, for half a megabyte more in a short run. The slowdown at that rate read 1.07% (0.83 to 1.31) before
and 0.89% (0.49 to 1.29) after, on two machines, so only the count of faults shows the gain.

## What all that did to the slowdown

Nothing that whole runs can show. Before and after all the changes on this page, in turn on one machine: the median step in us,
and what profiling added to the mean.

| corrin | Off, before | On, before | Added | Off, after | On, after | Added |
| --- | --- | --- | --- | --- | --- | --- |
| 16 spinning, 4,000/s, 16 rounds | 354 | 369 | 18 | 343 | 361 | 21 (17 to 25) |
| 1,000 sleeping, 6 rounds of 3 s | 30,515 | 30,969 | 473 | 30,565 | 31,216 | 589 (395 to 782) |

The fast step is shorter with profiling on and off alike. On that machine the profiler cost twice what it does on the one where
its parts were measured, and I do not know why.

With 31 sleeping nodes to a core, each wakes with cold caches. A profile of on minus off, for 500 on 16 cores, has 8 us more for
each node and step, of 220, and no more wake-ups. The ring's entry takes 2 of them, and reading and comparing peaks 2.5. The nodes
of a core all wake at about the same moments, so their additions queue up: 31 times 8 us is 0.8% of a step.

## The slowdown at 1,000 depends on the machine

I had published +1.07% as if it were the figure. Nearly the same code, with 18 rounds of 3 s unless said:

| Machine | Step off, ms | Slowdown (95%) |
| --- | --- | --- |
| The fastest, twice | 27.4, 27.2 | +0.55% (0.19 to 0.91), +0.29% (-0.06 to 0.64) |
| Another, three runs of 9 rounds | 30.8 | +1.56%, +1.20%, +1.82%, each within 0.7 |
| Another | 30.5 | +1.77% (1.46 to 2.08) |
| The worst | 31.0 | +4.02% (3.20 to 4.85) |

I took the last for a regression. It was none: in turn on a fresh machine, the new code read +1.63% and the old +1.87%. A program
that competed for memory took it to between 4 and 5.5%, which fits cold caches, but what happened on that machine is not known. The extra
user time is spread thin: 18% in `malloc`, 15% in adding a link, and 7% in encoding the trail. The back-to-back barrier and
4,000 steps a second vary in the same way: the latter read +1.69% and +2.47% half an hour apart on the fastest machine.

## Why the slowdown at 1,000 doubled after 0.1.0

corrin on 1,000 processes and 32 quiet cores (Zen 3). Each round ran every variant for 2 s, in random order. The figures are the mean step over that
of today's `--profile off`, in percent: the mean of seven rounds, whose standard error is 0.2 to 0.4. A throwaway build left parts out.

| Variant | First machine | Second |
| --- | --- | --- |
| 0.1.0, profiling off | | 0.3 |
| 0.1.0 | | 1.8 |
| Before the changes below | 3.1 | 3.1 |
| Without the nodes' totals and the scheduler's stamp | 2.6 | |
| Without any transmit stamp after the first | 3.0 | |
| Without outliers in the path summary | 2.4 | |
| Without walks and records, and with reports only every 2 s | 3.5 | |
| With the heap in huge pages | 3.9, within 0.8 | |
| With a census every 1.1 s: profiling off, and on | -0.7, 2.7 | |
| After the changes below | | 2.5 |
| The same, and prefetching all that an op's end touches (not kept) | | 2.8 |

| Counted on 250 processes, profiled | 0.1.0 | Now |
| --- | --- | --- |
| Datagrams, for each node and step | 6.8 | 6.5 |
| The same with profiling off | 7.6 | 6.3 |
| Stamped datagrams | 0.74 | 0.74 |
| Context switches | 7.2 | 7.2 |
| Bytes sent, on a crowded machine | 930 | 1,300 |
| Page faults of a node, in 72 steps | 2 | 4 |

No one thing did it, and the second stamp, which I suspected first, does not show. There are three parts, each near the noise:

- **0.1.0's figure was flattered**, by about 0.3. Its censuses came back to back, and more of them with profiling off, so its plain run was slow.
- **The totals** cost up to 0.5 in runs this short. Their first windows last 1 s, and each node makes its message with cold code and fresh pages. Later windows are longer.
- **The summary keeps eight outliers, where it kept four.** On a crowded core it changes in most steps, and each message then carries all of it.
  That is the growth in bytes. All outliers cost 0.7, so the second four may cost half of that. They are there for answers, and stay.

The changes: histograms are vector code, an op notes its duration beside its baseline and the histogram takes 13 at a time, and a few copies and
allocations are gone. They were timed only together. The first had the most to gain: under callgrind, a root with five children spent 150,000 of its
630,000 instructions a step on histograms. On graph 105 with 16 spinning nodes the slowdown fell from 9.1 (within 1.9) to 4.1 (within 1.2).
But `bench.overhead` then read 2.9 for corrin and up to 7.3 for new graphs on 16 nodes, so these gains are not confirmed.
With four workers on graph 102 nothing was gained: 7.2 and 8.4, within 0.9, and 5.9 without outliers.

Two more ideas for spinning nodes failed. Delivering one deferred message at a time, not eight, read 5.9. Letting a backlog of them last 30 ms
before it holds up an op read 6.9. With no outliers, walks or early reports at all, 2.8 was left.

### The floor

With 31 nodes to a core, all that a node adds comes into the step 31 times. So 2% of 30 ms is 19 us for each node and step: 6 us for each of corrin's ops with its
mail, and under 3 for a graph of seven ops. The profiler's instructions are not the limit. Its time lies on first touches: the ring's entry, the
kind, three series, the worker's last end, the origin of each event, each stream's last summary, each edge's bracket, the stamp, and the code for all of them.
We see about 9 us an op, which would be 30 misses of 0.3 us under nested paging. That is an estimate: these machines have no hardware counters.
Carrying a summary in band needs perhaps 10, which would be 0.9% for corrin and 2% for seven ops. So 2% on any graph needs the profiler's state in a few
adjacent lines, and 1% needs a design that only logs on the path, as under MPI.
Sending only what changed in a summary was not built: both ends would have to read the old one, which is cold.

## The cost of an op

Profiling added 85 ns to an empty op, on a machine where an earlier run had shown 103. Now it adds 45, or 47 if
the next op waits for its event. The steps, as the least of seven runs on another, busy machine:

| Change | Added, ns |
| --- | --- |
| Before | 74 |
| An op's beginning comes from the processor's counter | 65 |
| Its end is written in place, an ordinary wait builds no stall, and an event that nobody holds is not triggered | 36 |

I expected the clock to be most of it. More was in copies of an origin, and in counting references to its peaks. The
op's end stays on the real clock, since bounds rest on it. Sharing one reading between an op's end and the next one's
beginning was rejected unbuilt: the sends and the lock between them would count as work.

## The back-to-back barrier

Mean barrier in us on 32 cores: the median and range of runs in turn.

| Processes | Before | After | Open MPI |
| --- | --- | --- | --- |
| 16 | 90 (79-99) | 69 (65-78) | 74 (68-78) |
| 256 | 862 (825-893) | 865 (767-976) | 1,571 (1,420-1,769) |
| 512 | 5,092 (4,587-5,203) | 1,499 (1,348-1,738) | |
| 1,000 | 8,429 (7,994-9,413) | 3,550 (3,451-3,550) | |

At 16, half the gain is from connected sockets. The other half: between a program's arrival and its wait the background
thread stood in, and a child's datagram that came just then woke it, at the sender's expense. Now a program that has been
coming straight back is trusted to, and a 2 ms timer covers the case that it does not.

At 512 and 1,000, nodes took turns to poll, and one that waited 1 ms for its turn concluded that a stranger had its core, and
slept. A round of turns takes that long there. The mix of sleepers and pollers took 10 ms at 1,000, where all sleeping took
4.3 and all polling 3.8. The allowance now grows with the crowd, and past 16 to a core nobody polls.

Tried at 256, where runs spread too far to show a gain under 10%, and none showed more:

| Variant | us, two to five runs |
| --- | --- |
| As it is | 767-1,321 |
| All sleep | 1,335-1,386 |
| Only inner nodes poll | 1,245-1,811 |
| `SCHED_BATCH` for the nodes | 924-933 |
| Each subtree bound to one core | 752-929. Not kept: it would unbalance a real program. |
| Nodes bound to cores in rotation | 1,888-1,946 |
| A fan-in of 16 | 789-1,143 |

With eight processes to a core, each of the six hops waits for its receiver's turn.

At 16, subtrees of 5, 4, 3, 2 and 1 nodes need five sends in a row on the way down, where even ones need seven
(`alternatives/tapered_tree.patch`). I was sure of that one. It took 71 us (63-80) against 69 (65-78), in 13 runs each. Fan-ins of
3 and 5 were no better than 4 either.

## A long report

A 20 ms delay at the far end of 2,000 links was missed in 4 steps of 100, for relay stalls of 27 to 56 ms. That is near the
timer's period, so the first suspect was a lost wake-up. Timing each of the profiler's calls by the thread's CPU clock showed
otherwise. The graph has 6,000 series of typical durations, and the root worked them all out in one call, which took 11, 14,
19, 23, 36, 44 and 55 ms as its samples filled. The stalls were real, and the profiler's own. A report is now made 16 series at a
time, and two runs named 100 of 100.

## Small changes at 1,000 processes

A profile of on minus off, for graph 912 over UDP, has no large part. Its samples lie on single loads: the first use of a page after each wake-up, of which an op
makes dozens. Whole runs differed by 5% and more on a bad machine, so the variants ran **side by side**, as eleven runs of 90 nodes and 320 steps on the same
32 cores, eleven times. The figure is the CPU time that profiling adds to the 872 us of a node's step, with start-up and collectors. Its standard error is 3 to 5.

| Each on top of the row above | Added, us | Kept |
| --- | --- | --- |
| Before (3a2fc9d) | 174 | |
| Outliers and stalls in slots of their own, and a summary's size and last bytes in its handle. On the heap they had spread each op's objects over many pages. | 162 | Yes |
| No look at the set of starts, a spawned op's kind, or the layout | 159 | Yes |
| Prefetching the series, the holder and the ring's entry as an op is recorded | 161 | Yes, though two measures disagree: see the last row |
| Outliers copied by `memcpy`, where GCC 12 had made `std::ranges::copy` a loop over bytes | 153 | Yes |
| A stream leaves out the words that the previous summary began with too: up to 127 bytes of 176 | 151 | Yes. The sender now reads the old summary, which takes most of the gain. |
| The profiler's functions for each op and message marked `hot`, so that they share pages | **143** | Yes |
| That, and prefetching the kind and the tracer as the body returns | 147 | No |
| That, with no prefetching as an op is recorded | 151 | No |

Only the first change and the sum are clear of the noise. Profiling off took 2 +- 2 us more, and an empty op costs what it did.
So on that graph a sixth of the cost is gone, and its slowdown fell from 5.6% to 4.4%, each +- 0.25, where 2% needs two thirds.
I know of no further small change that would show.

Five graphs drawn after the tuning, 3a2fc9d against 66f802f: `lastin replay --transport udp` with 1,000 processes of one worker, at a nominal 40 steps a second (31 to 36 ms a step),
on an idle 32-core AMD EPYC VM. Four rounds of 3 s, in random order, all saved. Percent over 3a2fc9d's `--profile off`, with one standard error. CPU time is of all processes, start-up included.

| Graph | Before | After | Profiling off, after | CPU added, us a node and step: before, after |
| --- | --- | --- | --- | --- |
| 5884 | 5.1 +- 0.3 | 3.8 +- 0.6 | 0.1 +- 0.2 | 130, 101 |
| 5237 | 3.4 +- 0.3 | 3.4 +- 0.5 | 0.5 +- 0.7 | 97, 91 |
| 3995 | 3.9 +- 0.3 | 3.6 +- 0.7 | 0.0 +- 0.3 | 84, 78 |
| 4200 | 5.6 +- 1.3 | 5.0 +- 1.2 | -0.2 +- 0.6 | 151, 131 |
| 3886 | 5.2 +- 0.7 | 5.3 +- 0.5 | 1.1 +- 0.4 | 133, 126 |
| Mean | 4.6 | 4.2 | 0.3 | 119, 105 |

The worst single rounds were 9.1 before and 8.5 after. So on new graphs about a tenth of the added CPU time is gone, and the gain in step time is within the noise.

### The C API's lock

`c_api_cost`: the time for each call of any thread, in ns, so a thread of 16 waits 16 times as long. Medians of three runs, on two machines.

| Each on top of the row above | 1 thread | 4 | 16 |
| --- | --- | --- | --- |
| Before | 336 | 1,193 | 3,189 |
| No flush after an op | 284 | 922 | 2,391 |
| An op's times are checked by its thread's latest `lastin_now_ns()` | 242 | 996 | 2,410 |
| A thread spins while the lock turns over, 2 us for each spinner between tries | 263 | 497 | 660 |
| Second machine: before | 311 | 893 | 2,829 |
| All three | 233 | 389 | 460 |
| With 32 tries, not 8 (not kept) | 230 | 383 | 428 |
| With 8 us, not 2 (not kept) | 232 | 289 | 345 |

The wake-ups were the cost, not the lock. Longer gaps only let one thread keep the node, and could hold another up for a millisecond. The aim of 150 ns is less than
one thread takes, so no lock can reach it. It needs a tracer for each worker.
