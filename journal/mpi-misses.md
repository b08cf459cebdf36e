# Telling lastin's misses from delays that did not matter

**Problem.** Of 6 stops of an HPCC rank, 2 were named. At 256 ranks on 32 cores, 65% of injected delays were. Both
benchmarks took every injected delay for the true cause, and lastin's own records could not be the judge of that.

**Second opinions.** `bench/mpi/witness.c` is preloaded before lastin and notes when calls were entered and left. It clears
a stop only if the rank then had to wait for another before it sent anything. The delay program notes both ends of each
allreduce, from which `own_path.py` finds the critical path. Every stop and delay is still counted.

## HPCC

Two stops in one generation can have only one cause, so the benchmark can now make one a run. Stops of a rank that waits
for a single-rank test delay nothing. The rest were our errors, all in RandomAccess, which polls while it works:

| What the record said | Why | Now |
| --- | --- | --- |
| A sender's `MPI_Test` took 52 ms. | The receiver was stopped with its queue full. Only a stop within the matching receive's life was reported, and that need not be posted yet. | Every answer carries the rank's latest stop. |
| No large cause. | A short run of polls ended with a fresh message, which took the chain off the rank that lagged: 1,563 times in one chain. | Runs under 250 us ask nobody. Such a chain now changes rank a few times. |
| Another rank's call took 50 ms, at the run's start. | The stop came before the first heartbeat. | The return from `MPI_Init` is the first. |

The test for the second showed, under MPICH, that work fills a queue as a stop does: in a test of that alone, 0 of 100 delays
were found. A question now says when its call returned, and a receiver that had not posted by then names the work that it
had just left.

Counting a short run of polls as work was the other option. It would blame the code around a real wait of 200 us, whereas a
call needs 250 us of excess to be a cause.

## Messages in no fixed order

In RandomAccess a rank that lost 50 ms could later wait briefly for another, and the chain left it there. Its messages have no
fixed order, so that wait did not absorb the loss as it would in a halo exchange. That was 1 stop in 50. On 4 ranks it did not come back in
80 stops, 30 of them followed by short stops of the others: there a stop fills a queue and holds up all. The simulator's verb `any` gives it every time.

| Option | Why not, or why |
| --- | --- |
| Stay on any rank that lost time and has waited little since | A rank with slack before a needed message has the same timeline, and its loss delayed nothing. |
| Look for the wildcard in the wait's own entries | The probe has put the sender in its place, a send's wildcard is on the other side, and a long phase overwrites both. |
| Walk as before, and walk again if nothing was found | A second walk across hosts, and two chains to merge. Not built. |
| The probe notes when its rank last took any source. Only beside such a rank does a walk stay | Built, as `alternatives/stay_on_lagging_rank.patch`, and taken out again. |

It stays if the generation is not ordinary, and the rank's long stretches, less its waits since, make up half of what is still to be explained.
That is what others waited for this path, or the generation's excess. The excess is needed when two ranks lag alike, since then nobody waits for the last
for long. A long wait counts as falling behind too: a rank that one neighbour held up must be followed back to that wait.

With 5 to 64 such calls added to each step of the sweep's programs of up to 128 ranks, 104 jobs had 164 wrong records before, and none after.
With every rank of the unchanged programs taken to use wildcards, all 25,059 held-up generations were still named.

**It lost** on a program that uses `MPI_ANY_SOURCE` in a strictly ordered line of messages (`delays.F90`). The cause was still right, but the chain skipped waits that were
needed, which the simulator's judge does not notice. Models use wildcards in that way more often than RandomAccess's, so the miss stays, and walking twice is the option to try next.

Of 102 more such jobs with the patch, two had one generation with no cause, for delays of 2.4 and 9.7 ms. One more lost its last 23 generations, and four
were too slow to finish: with thousands of brief waits between hosts, walks change hosts at each, and the agents fall behind. One of them was tried without the patch, and did the same.
Two ranks that lag alike in a generation with no baseline leave nothing to go by.

## 256 ranks

Five runs missed 101 of 360 injected delays, from 2% to 45% of a run's, with the machine's other load. In all 101 the
program's own clock put more excess on another stretch of the critical path. lastin named that stretch in 97. In the other
4 it named another, within 0.4 ms of it. Nothing was changed.

**Wrong guess.** Some HPCC runs took 40 s in place of 2, which looked like a hang of ours. Another job was spinning on the
same cores: Open MPI's `--bind-to core` ignores the launcher's own affinity.

## Stalls on a full node

`bench.mpi.stalls` compares each rank's CPU clock with the machine's in every step.

- Timer interrupts are on the CPU clock of the op that they fall in. At 20 us a step they put 1.8 to 4% of a balanced run on its ops,
  in about 1,800 pieces of 45 us. An op that is under 100 us late once in a generation is now `unknown`, which leaves 0.01%.
- Every hog was called `profiler`. lastin's CPU time is set against the ranks' losses, and that sum took in other jobs' processes which merely
  could run on these cores. Only those that can run nowhere else count now: 97 of 103 stalls beside a hog were then `relay`.
- With eight agents on one machine, each set all of that time against its one rank, and 84 of 85 hogs read `profiler`. An eighth each is no answer: the agents
  often run on one core, and took up to 3.8 ms from one rank. Each now reads from `/proc` how long the other agents' ranks waited for their cores, and those
  waits use the time up too. Rules were compared on logged turns, with a hog of 3 ms in every 20, and steps of 2 ms and of 20 us:

  | Rule | Hogs put on lastin, of 140 and 156 | Losses of 1 ms or more with no hog, put on lastin, of 397 |
  | --- | --- | --- |
  | Each agent alone | 139, 156 | 397 |
  | With the others' waits | 36, 83 | 376 |
  | Each of those as two halves | 0, 24 | 352, but under two thirds while hogs ran elsewhere |
  | With the others' waits, and a loss between turns last (chosen) | 3, 36 | 373 |

  The machine had other work, so not all of the 397 were lastin's. The last section replaced these rules.

Three kinds of miss were left, each about 1 stall in 300 to 1,000 on four ranks. They were found by printing every loss, long stretch and
decision of the walk around a missed step. Tuning the thresholds, which we had tried twice, only moved them.

| What the record said | Why | Now |
| --- | --- | --- |
| No cause, for a rank that was stopped in a sum for about a step. | Two ranks of four can finish a sum without it. Their next work ended as it came back, and passed for an absence that had held it up. | A member of a blocking sum that is at work has done its part. It only shows that the call could end. |
| `unknown`, for a rank that lost 1.3 ms on its way into a call. | Reading the CPU clock is where the kernel notices that a time slice is over. That loss was added to the 4 ms that the work before had lost, and so could be placed nowhere. | The time that the check itself took is a loss of its own. |
| No cause, up to four times in a run's first 200 ms, in 2 runs of 24 with an agent a rank. | The first round trip was lopsided by 1.7 ms, and a better estimate is worked in at 1%, to keep durations true. | After a first bracket over 25 us an agent asks again, up to five times, before it places any event. |

After the first two, 2,590 of 2,592 stalls were right. In the other two an interrupt of 1.1 ms had fallen in another rank's work, and lastin
named that rank. The judge had not seen it, since interrupts are on the thread's CPU clock here. It now counts the gaps in its own spinning too.
Likewise, a rank sometimes spun for 5 to 6 ms in the wait for its own nonblocking file call, in 9 steps of 11,412. We take it that the library's thread
was waiting for that core: with a delay of 14 ms, no such wait outlasted it in 1,463. That rank really was the last, so such a step is now tried again, as any other with a stall in it.

The `busy_polls` case failed in about one run of twenty, and lastin was right there too. It assumes that the poller's next message is 40 us off.
When the machine stalled the sender just then, the poller waited for over 250 us, which is a real wait. The program now checks that assumption on its own clock.

A small write that had queued behind another rank's 32 MB was named in 7 of 320 such steps, stalls included. The holder had to cover nine tenths of
the waiter's call, and a waiter that slept took 1.4 ms more to wake. A larger call that began with it now needs to cover only a quarter: 0 of 960.

**Not explained.** Once, under AddressSanitizer, 12.5 ms that a rank lost in the program's second step were put on its op. No hog was running yet, and the test
of hogs now leaves those steps out. One voluntary switch makes a whole loss count as sleep, so a rank that also waited for its core may have been misread.

## Who had the core

**Problem.** A budget of CPU time cannot tell a hog's 3 ms from 3 ms that lastin spent on other cores. Nor had the other error been measured, for want of a judge.
`bench.mpi.own_time` now takes the truth from the kernel's context switches.

| Option | Why not |
| --- | --- |
| The agent asks `perf_event_open` for those switches | Debian's kernels and most containers forbid it to users, so a second way would be needed anyway. Not built. |
| The agent reads each thread's last core from `/proc` in every turn | It gives no time, and costs several microseconds a thread. Not built. |
| Threads note their own turns in shared memory (`timeline/turn_log.h`, kept) | |

Agents, shippers and the collectors' main threads do over 90% of the work, and each has one place where it waits for more. There they note the time, the core and their CPU clock. A rank notes its core
only once it has found a loss, so a usual call does no more than before. A loss can now be lastin's in part. The budget stays for what no turn holds, which is a tenth of the collectors' time.

These are stalls of 1 ms or more, with 4 ranks on 4 cores of a busy machine with 32 AMD EPYC cores. A row has 24 jobs, half of them with 160 hogs of 3 ms.

| Rule | One agent: another's put on lastin | lastin's put on the rank | An agent a rank: another's put on lastin | lastin's put on the rank |
| --- | --- | --- | --- | --- |
| The budget | 3 of 968 | 43 of 133 | 150 of 978 | 41 of 797 |
| The budget, again | 6 of 991 | 17 of 91 | 144 of 983 | 39 of 848 |
| Turns, at first | 1 of 1,013 | 8 of 151 | 5 of 1,445 | 13 of 876 |
| Turns, as kept | 0 of 945 | 2 of 199 | 0 of 932 | 0 of 758 |

Three changes lie between the last two rows, and were measured together. Other programs also used these cores during the third, and the judge takes any job's lastin for this one's.

- A collector's unfinished turn was also in the budget, and excused hogs on other cores.
- A collector may wake on another core after a sync inside SQLite. For an unfinished turn the agent now asks `/proc` where the thread is.
- An agent's start came before its first turn.

The cost did not show. In five runs each, in turn, the median agent took 1.8% of a core against 2.2% before, and four agents 6.4% against 6.1%, where runs of one build ranged over 1 and 2 points.
With four agents, the share of a run that is put on lastin was within 0.4 points of the time in which it really held some core. The budget had been up to 2.3 points above.

**Left.** At a run's start, 1 to 8 ms that the agent took can still be put on the rank, as `blocked`: 10 of 68 stalls in 50 jobs of 80 ms, against 5 of 117 before.
(All that were not `profiler` there fell from 84 to 11.) One voluntary switch since the rank's last loss makes the whole of the next one a sleep.
Giving lastin its turns within such a loss would be wrong, since it prefers the core of a rank that sleeps.

## A post of a later step

One of 4,500 simulated jobs blamed a rank for a delay that came four steps later. A slow link had left a host's clock unsure by 2.6 ms, and a wait of 15 us was followed to the
first fitting post within that bound. The first guess, that the walk had passed the previous collective, was wrong: ending it there changed nothing. A post that seems
to come after the wait is now taken only within 250 us, or four times the wait's length. All 4,500 are right, and the sweep names as many delays as before.
