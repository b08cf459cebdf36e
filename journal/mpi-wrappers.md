# What recording costs inside a rank

**Problem.** The solver was 7% slower and ROMS 18%, by jobs in turns, and much of that had no owner. The wrappers took 300 instructions a call.

## Measuring

Two jobs of one build differ by more than any single change gains. So a build for experiments switched parts of the probe on and off at every
so many allreduces, in random order within one run, and blocks were compared with their neighbours. With blocks of 16 allreduces, 7 s of the solver
give 0.1%. With blocks of 0.75 s, and 0.3 s between them for deferred work, the agent and the collectors are counted too.

Two traps. A gap in the recording looks like a long stretch: after one of 2 ms the watchdog's slower path stays on, which added a point in runs with many
such gaps. And a part that is periodic, if switched off in some blocks, only moves to the others.

## Where the solver's time goes

8 ranks at 25 us a generation, on a calm machine (Zen 3). Medians and ranges of three runs, in percent.

| Switched on | Before | Now |
| --- | --- | --- |
| Five clock readings a generation, and nothing else | 0.2 (0.2 to 0.3) | |
| All that runs in the ranks, with lastin's processes on spare cores | 1.9 (1.7 to 1.9) | 1.4 (1.4 to 1.5) |
| The same, in blocks of 7 ms | 2.2 (1.8 to 2.2) | 1.7 (1.7 to 2.0) |
| That without alarms and readings of the CPU clock | 2.0 (1.8 to 2.5) | 1.6 (1.4 to 1.7) |
| The ranks' part in blocks of 0.4 ms | 2.3 (2.2 to 2.3) | 2.2 (2.0 to 2.2) |
| Everything, with no core to spare | 4.2 (3.6 to 4.5) | 4.2 (3.7 to 4.3) |

The last row is good to 0.6 a run, too little to show the gain. It leaves about 2.5 points to the agent, the shipper and the collectors, close to the time for which they hold
a core. Jobs in turns read 3 points more, which were not found within a run. Start-up and the stops themselves are guesses. Why the shortest blocks read higher is not known.

Single parts, on a crowded machine (Zen 5) at 16 us a generation, where the whole was 2.1. Each is good to 0.15.

| Without | Gain |
| --- | --- |
| The ring's stores | 0.2 |
| The ops' totals, or the table of requests, or what a call awaited | 0.1 each |
| Arrivals | 0 |
| All five | 0.5 |
| Readings of the CPU clock | 0.3 |
| Prefetches | -0.3 |

So a wrapper that only appends, and leaves totals and requests to the agent, would gain about 0.2, and give the agent all ranks' totals to add up on one core. It was not built.
The cost is spread thin: 150 idle instructions a call cost 0.2, 30 stores 0.1, and the check of the stack 0.2. Samples put much of the rest on the first loads after the program's own work has emptied the cache.

On ROMS the crowded machine allowed only 0.5 a run, at 7 to 10 ms a step where a calm one takes 5. Switched within a run the wrappers cost 3.6 to 5.6% before, and 3.0% after the first two changes below.
System calls take 0.3% of a rank's time there, and unwinding and look-ups 0.1%. The five clock readings of a halo exchange are 21 ns a call, or 1.6% at 750,000 calls a second, so **2% in all is out of reach** for such a program
unless readings are dropped, and with them the difference between a late rank and one that waited.

## The changes

| Change | Instructions: `MPI_Irecv`, `MPI_Send`, `MPI_Wait`, `MPI_Allreduce` | Samples in the probe on ROMS, for 100 in the model |
| --- | --- | --- |
| None | 318, 295, 256, 325 | 6.9 to 7.6 |
| A path that calls no function before MPI's, for a call whose site is the expected one and that has nothing due. A message's request is kept in 5 stores, not 16. Plans stay in registers. Statuses are asked for only once there is a wildcard. | 215, 237, 179, 251 | 6.3 to 6.4 |
| The first thread's recording lies at a fixed address | 212, 208, 176, 245 | 5.7 to 6.0 |

Other threads, and programs with `MPI_THREAD_MULTIPLE`, take the full path. Both paths are made from one model of the call.
A call that turns out not to be usual keeps its first clock reading, since that is the call after each delay, and its order among the ranks is what gets reported.

A region's edge is now predicted as a call is, with its name's hash as part of the stack's digest. It reads the clock once, not three times, and a new one is unwound once. That took it from 574 instructions to 248.

**Wrong guesses.**

- Fewer instructions were expected to save time in proportion. On the solver, half of the wrappers' samples are stores that queue behind the library's stores to other cores. With fewer stores in `MPI_Isend`, the same wait moved to the next call's first `push`.
- Splitting the path off was not enough for GCC. It took each comparison of pointers to fail, compiled the usual path for size, and cleared the plan with `rep stos`. Each term needed its own hint.
- The ring of 1 MB was thought to evict the model's data. Without its stores the solver gains 0.2, and ROMS 1.5 with an error of 1.5. A smaller ring, or stores that pass the cache by, were not tried.

**Left.** In LAMMPS the neighbour lists are rebuilt every 30 ms, and the watchdog samples that about 45 times in the first 1.3 s, until its allowance is spent. The agent wants none of those samples. That weighs in a run of 3 s, and not in a night.

## Calls in loops

Only the call that came next last time was expected. So a loop that posts four messages from one line missed twice, and each miss took the full path and a look-up.
Now the one before it is kept too, in an op's two spare bytes. On one rank with 20,000 calls, the probe's instructions fell from 15.1 to 12.2
million, start-up included, or by 145 a call. Its time was not measured by itself, and it takes 1 MB of address space for each thread.
