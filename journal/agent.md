# The agent

## The problem

A rank that loses its core holds up all others, so on a full node each microsecond of lastin's threads is lost to the whole job.
At e055d2c a solver at 50,000 allreduces a second was a third slower. The goal was 2%, and it is **missed**:
[benchmarks.md](../docs/benchmarks.md#slowdown-and-bytes) has the result. Figures here are from virtual machines with other
tenants, 8 ranks on 8 cores, where two plain runs differ by 5%. So changes were judged by CPU time, and not by whole runs.

## A process, or a thread of a rank

`alternatives/agent_thread.patch` loads the same agent into the first rank of a host to reach it.

| | A process (chosen) | A thread |
| --- | --- | --- |
| Each of 4 ranks in turn gets SIGSEGV, at 5,000 generations a second | All saved, 4 times of 4. The rank is named. | Twice all, and twice 360 and 856 lost. Only `mpirun`'s status is known. |
| In the program's address space | The probe, and its watchdog | Also the agent with its threads and sockets, libdw, libsodium, fmt and the shared C++ runtime |
| The agent's CPU time, of one core, in single runs | 1.4 to 1.6% | 1.5 to 1.9% |

A thread gains no speed. It loses the last moments before a crash, which are the ones that a user asks about.

## Who reduces a block

`alternatives/reduce_by_ranks.cpp` gives the time for which the job is held up, for each generation, in blocks of 2,048.

| | 8 ranks | 32 ranks |
| --- | --- | --- |
| The agent (chosen) | 28 ns | 90 ns |
| Each rank its share, and the agent reads the result | 11 ns | 27 ns |

The ranks are faster, by 0.1% and 0.3% of a generation of 20 us. That leaves out the waiting for a block to be complete, and the agent
would still have to reduce what is left after a crash. Ranks would also have to map each other's segments, where now a rank can damage only
its own. At 128 ranks to a host the difference would pass 1%, and the choice should be looked at again.

## How a path outlives the rings

On 4 ranks, one is 20 ms late at the start of a step, which goes on with many halo exchanges and ends in an allreduce.
The delay counts as found if the cause is an op on that rank, with over 15 ms of excess.

| | 8,000 exchanges | 60,000 | Ring for each thread |
| --- | --- | --- | --- |
| Long stretches are kept (chosen) | 20 of 20 | 12 of 12 | 1 MB |
| Rings that hold the whole step (`alternatives/large_rings.patch`) | 20 of 20 | 12 of 12 | 67 MB |
| Outliers carried forward, as at e055d2c | 8 of 20 | 7 of 12 | 8.9 MB |

Large rings answer no better here, and any size is too small for some step: these last 6 s of an ocean model. They would find
a delay that is spread over stretches under 0.5 ms, which beyond the ring is now `unknown`.

## The wrappers

A clock reading takes 13 to 14 ns, so the solver's five are 0.35% of a generation. By samples, its wrappers take 0.65% on one machine and 1.5 to 2%
on a crowded one, where checks of the CPU clock add 0.4% and alarms 0.1%.

On ROMS, at 750,000 calls a second a rank, a wrapped call took 93 ns. It took 63 ns once an op's stack check fitted one cache line, the next
line was prefetched, and `MPI_Isend` and `MPI_Irecv` read the clock once. Those three were measured together, under load.
Dropping the entry or exit reading of blocking calls was rejected, since a delay could then not be placed before or inside the call.

## lastin's own threads

On ROMS, walking every call of every ordinary step took 7% of a core, hence the budget for full walks. Adding samples to histograms took 2%
until settled ops were sampled less.

For the solver, in percent of one core, each row with those above it. There are two runs of 2.5 s each, at 52,000 to 76,000 generations a second.

| Change | Agent | Shipper | Collectors and launcher | Some core taken |
| --- | --- | --- | --- | --- |
| None (six runs) | 1.8 to 2.3 | 0.8 to 1.1 | 2.0 to 3.1 | 4.0 to 5.3 |
| At most 40 ordinary walks a second, not 200 | 1.8, 2.0 | 1.1, 0.8 | 2.6, 1.9 | 4.5, 4.1 |
| Fewer checkpoints, summaries, inspections and polls | 1.5, 1.6 | 0.9, 0.8 | 1.9, 2.3 | 3.4, 3.8 |
| The agent keeps its memory, and guesses where a walk begins | 1.4, 1.5 | 0.7, 0.7 | 2.1, 2.1 | 3.2, 3.3 |

Only the second change is clearly beyond the noise. The last step was to let the shipper and the collectors work on the agent's beat
(`clock/beat.h`). It saves no CPU time, but the time in which some core is taken fell from 75 to 90% of their sum, to 58 to 78%.

### A second round

Runs in turns (`bench/mpi/turns.py`) brought the solver's control within 2% of zero, where whole runs ranged over 20 points. They cannot show 0.3%:
two profiled jobs of one build differ by several points. So single changes were again judged by parts. Together they took the time in which some
core is taken from 3.0 to 2.1% on a calm machine, and from 4.1 to 2.8% on a less calm one, half-way through. **The whole slowdown did not fall
measurably**: 7.2% against 9.6% in medians of three pairs, but 7.6% for both in means.

| Change | How we knew | What it gained by itself |
| --- | --- | --- |
| Walks of generations that are under 100 us late are rationed to the worst 40 a second | On a crowded machine 1,030 a second were, and 97% of their walks named nobody. Under a sampling profiler's interrupts the agent took 12% of a core. | With the first work on rows, the agent went from 4.1 to 2.8% there. It has a price: of the other 3%, short pauses that had a name, most then had none. **So it was taken out again**, as no gain may cost an answer. The times in this section were measured with it. |
| The search for steps uses what was gathered as it came, and held generations are worked off in slices | Holds of 20 to 22 ms, at each look | The longest hold of a look is 1.7 ms |
| Arrivals are decoded in one pass, and reduced 512 at a time, two rows to an instruction | Reading and reducing were half of the agent | Not measured alone |
| Every MPI job ships on the beat, and heartbeats ride with the records | A sync stalls the job for 1 to 2 ms, and LAMMPS made 12 a second | 2.5 syncs a second. Not timed alone. |
| Collectors ask for short slices | They began up to 1.1 ms after the agent, at the next tick | Most now begin with it |
| A request's plan is stored field by field | One load was 44% of all samples in the wrappers | Nothing: 3.3% against 3.2% |
| The CPU clock is read only after a stretch that is 40 us over its mean | Switched off within a run, the readings cost 1.0% on the crowded machine | 0.0 to 0.5% is left of them on the calm one, but the wrappers' total there stayed at 2.1%. Pauses under 40 us are no longer placed. |
| Alarms are pushed back on the same ticks in all ranks | Reasoning: ranks in step pay for each other's system calls | Not shown. Alarms still cost 0.2 to 0.8%. |

### A third round

Timed by context switches, from 1.5 s after the start, on a machine that others kept at a load of 60. There one build's figures differ by a quarter from run to
run. Parts are from profiles with call stacks, in us a beat of 40 ms, of which 0.5% is 200.

| Runs in turn, before and after | Some core taken, % | The agent, % of a core | Longest hold, ms |
| --- | --- | --- | --- |
| Solver, twice | 3.6 and 3.5; 2.9 and 2.6 | 2.0 and 1.9; 2.3 and 1.8 | 2.4 and 2.7; 1.3 and 1.5 |
| LAMMPS, twice | 4.2 and 2.8; 3.2 and 2.8 | 2.2 and 1.6; 2.2 and 1.7 | 4.0 and 2.3; 2.0 and 3.0 |
| ROMS | 7.2; 5.4 | 5.8; 4.0 | 7.4; 9.8 |

So the gain is in the overlap, and in ROMS's wake-ups. The agent's own time on the solver and on LAMMPS did not fall measurably, though its profile did.

| Change | How we knew | What it gained by itself |
| --- | --- | --- |
| The agent leaves the shipper's core | They woke on one core for seconds on end, and worked one after the other | With the next two, the time beyond the agent's own went from 1.3 to 0.9% on the solver, and from 2.1 to 1.0% on LAMMPS |
| Collectors keep the beat for every MPI job, not only a solver | LAMMPS's summaries stalled it for 10 ms at a time, on three cores in turn | Its longest hold went from 3.2 to 2.0 ms |
| Sealing, sending and storing each have a beat | Together they took 5 ms | Not timed alone. A record is saved 80 ms later. |
| The agent frees its own records, and the shipper has copies | The shipper slept on the agent's heap lock, and those wake-ups pulled both onto one core | The shipper's wake-ups fell from 44 to 78 a second to 33. The agent pays up to 40 us a beat. |
| Series with no baseline are reported apart, and the others on the beat | On ROMS the agent woke every millisecond | From 184 wake-ups a second to 81 |
| Searches in a ring fetch several places at once, and walks begin together | A search took 1.6 to 2.7 us | From 130 to 70 us on the solver, 107 to 48 on LAMMPS, and nothing on ROMS |
| Seldom-run work looks only at the totals of its own ops | LAMMPS has it in every step that lists neighbours | From 150 to 60 us |
| Vectors for maps in a batch, and rows keep their memory | Allocation was 22% of the solver's profile | 16% |

**What failed.**

- Huge pages for the agent's heap made holds of 10 ms, at each fault. A larger thread cache for `malloc` changed nothing. mimalloc halved the time in allocation, but
  showed in no run of LAMMPS, and would be one more library to ship.
- Fetching the agent's code, or its heap, at the start of a turn gained nothing. It was tried on every fourth turn of one run.
- Fetching the names and baselines of the next ops on a walk only moved the wait.

Reducing is not the cost: on 8 ranks, reading and reducing are an eighth of the solver's turn. Walks and their records are over half, at 300 to 750 ns a stretch,
nearly all of it cache misses. A noisy machine has 1,200 unusual generations a second to walk. So sharing out the reduction would gain little here. Only walks
on several cores at once would get near 0.5%, and they share too much with the rest of the agent to be split off yet. Holds of 10 to 20 ms remain in a run's
first second, when call sites are first named.

### Floors

For the solver on 8 ranks, in percent of its time.

| Path | Floor | Now | What lies between |
| --- | --- | --- | --- |
| Wrappers | 0.5: five clock readings of 12 ns, and 40 ns of stores | 2.1 | 300 instructions a call. With no clock reading, ring store or system call they still cost 1.4 to 1.7%. [mpi-wrappers.md](mpi-wrappers.md) has a later round. |
| Agent | 0.2: one pass over 128 bytes a generation, and a wake-up a beat | 1.3 | 1,750 instructions a generation on a noisy machine, in five passes and the walks. On 32 ranks it is 4.2%, since one core reads all columns. |
| Shipper and collectors, where they outlast the agent's turn | 0.1: the kernel's part of 2.5 syncs a second | 0.7 | Storing and answering take 2 ms a sync, and collectors meet on one core. |
| Not accounted for | | About 2.5 | Guesses: caches that the agent has emptied, interrupts of the disk, and the wrappers' rare slow paths, which a median leaves out. |

Tuning will not close these gaps. The next step would be to walk on several cores at once. A wrapper that only appends an entry would gain about 0.2.

**Wrong guesses.**

- Most of `MPI_Isend`'s wrapper was one load, which waited for the library's stores to other cores. Without that load, the same wait moved to the next stores. This was found twice.
- Whole runs in a sandbox with nothing else in it were expected to show 1%. Their control ranged over 16 points.
- Stopping a job for its partner's turn was expected to overstate lastin's cost. Turns of 0.1, 0.4 and 1 s gave means of 6.4, 6.2 and 6.5%.

## Who was away, when several were

A rank that is off its core inside a call delays its peers only if the call could have ended meanwhile. Histories of jobs on shared cores showed both ways to get that wrong.

| Rule | What it gave |
| --- | --- |
| All time off the core counts | In a cut of 2.8 s, a healthy rank that yielded its core while it polled was charged 2.7 s. |
| A loss to preemption is divided by the number of turns | The cut is `unknown`, rightly. But 1 stop of 32 was `unknown` too: two ranks that were away alike cancel each other. |
| Turns also count in a loss that holds a sleep, and a stop weighs a quarter more | Kept. |

The second row's reason was found by reading, not seen in a trace: one voluntary switch among thousands of yields made a waiter's whole loss count as one sleep.

Dividing by turns had a second cost, which ThreadSanitizer's slow agents showed: the rank that was really away dropped out, and a rank that had gone ahead and lost
its core while it waited was named, in 5 to 13 stalls of about 200. Weighing such bystanders less changed nothing, since the true rank was no candidate. Preferring the waiter to a
bystander left 0 to 3. Now any rank that took turns inside the awaited call stays a candidate, and counts if a bystander shows that the call could end: 1 wrong in 1,442.

## Many walks across one collective

Each sub-communicator has walks of its own, and each of those asked every agent who had entered the world's collective last. The grid of
`sim_mpi_scale --start` hid that, since its walks cross no such wait. A communicator for each host shows it. The question now goes up the
collective's tree, where each agent asks once and keeps the answer (`agent/walk/survey_sharing.cpp`).

| Ranks | The median agent's CPU, ms: before, and after | Its traffic, kB | The root's CPU, ms |
| --- | --- | --- | --- |
| 4,096 | 11, 3.3 | 72, 13 | 16, 8.7 |
| 16,384 | 32, 3.1 | 162, 11 | 73, 13 |
| 65,536 | 94, 3.3 | 730, 11 | 441, 39 |

The root's rows already hold the last arriver of a generation, but not that of a split or a reduction, so they were not used.

## A communicator in every step

The test of 20,000 communicators began to fail under ThreadSanitizer, every time: the agent fell a whole ring behind. Half of each walk went to finding
the communicator that a crossed collective belonged to, among the 2,048 that are kept. They are now ordered by their keys, and that search is gone from the
profile. It was not enough. An optimised agent needs 5.5 us for a step that takes the ranks 10 to 15, and the sanitizer slows the agent tenfold and the ranks
threefold. So under that sanitizer alone the program now does 150 us of work a step, which leaves the agent about 30% busy, against 37 to 55% when optimised.
Why it had passed before was not traced.

## Which rank ended first

A rank was killed, others aborted 2 ms later, and the run's note named one of those. Each agent dated an end by its last reading of the timelines, up to a
turn earlier. Dating it by the moment at which the socket is seen to close was not enough. In the simulator that still named any rank that called `MPI_Abort`
afterwards, since a stated end outranked a silent one, and it chose one rank by chance where the clocks could not tell.

An end is now an interval of the run's time, and the note lists all that can have been first.

| The interval starts at | Result |
| --- | --- |
| The moment of seeing | An agent that waits 2 ms for a core names a follower on another host. |
| The turn before | Always right, but 40 ms wide. MPICH's launcher ends all ranks within that, so one rank of each host would be listed. Not built. |
| The moment of seeing, less the thread's time on a core or in the queue since its last wake | Kept. It is 0.3 ms wide on a calm host, and grows with the agent's delay. It costs a read of `schedstat` at each wake. |

Within a host the kernel's list of closed sockets gives the order, however late it is read. How a rank died would be better evidence, but only its parent learns that,
and MPICH's launcher ends the followers with the same SIGKILL as the kernel uses when memory runs out.

## A lost writer with no launcher

With a preload by hand, a run stayed `open` for ever once rank 0's agent was killed. Readers cannot infer the end, since a silent root may be behind a cut.
Other agents can tell the store, and do when the whole host is lost, but a job on one host has none. The ranks have only libc, and may be killed before they finalise.
So that agent forks a process which sleeps on a pipe, and leaves the launcher's kind of note if the pipe closes with no farewell.
