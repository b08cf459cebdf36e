# What lastin costs on a rank's own thread, part by part

**Problem.** The wrappers and their chores cost 0.6 to 1.2% of a halo model, and the aim was 0.3. [chores-of-a-rank.md](chores-of-a-rank.md) had guesses at the parts. **The aim is still missed.** This file has the parts, and what did not shrink them.

Models measured this. The job exchanges eight messages with four neighbours after each stretch of work, and sums after every tenth. It ran on 24 ranks of an idle virtual machine of 32 AMD EPYC cores, unless stated.
Blocks of about 20 ms with and without one part took turns, in random order within one run. Exchanges that took 25 us over their block's median were left out, and so are the agent's bursts.

## The parts

Microseconds added to an exchange, of which 2.5 are 1% after work of 245 us. Two runs differ by about 0.15.

| What runs | Work of 245 us | The same through 4 MB | Work of 20 us |
| --- | --- | --- | --- |
| Everything | 2.08 | 3.09 | 0.88 |
| No system calls | 1.56 | 2.05 | 0.81 |
| Nor checks at the end of work | 1.35 | 1.98 | 0.79 |
| No system calls, and no entries for what a wait awaited | 1.45 | 1.75 | 0.79 |
| No system calls, and a ring of 64 entries | 1.45 | 2.16 | 0.84 |
| No system calls, and no totals | 1.73 | 1.90 | 0.80 |
| None of those, and no entries or requests kept | 1.08 | 0.90 | 0.57 |
| Only a jump and a clock reading in each call | 0.04 | 0.07 | 0.08 |

- **System calls are a quarter to a third,** and not half. There are 500 alarms and 200 to 300 readings a second, of 2 us each, or 4 to 6 with cold caches.
- **The wide ring is innocent.** Its pages are mapped in `MPI_Init`, and a tiny ring changes nothing.
- **The rest is spread evenly,** over about 2,000 instructions. On a busy Intel machine, 1.86 us were 0.52 of system calls, 0.45 of checks and chores outside the kernel, 0.23 for knowing the call's stack, and 0.66 for the rest of the usual path.
- **The same code costs a third as much on one or four ranks:** 0.69 and 0.67 us. A coupled job goes at the pace of its slowest core. The likely reason is that some of 24 share a physical core with other guests, since one rank on a busy machine also pays 1.2 to 1.8 us. That is a guess.

| Work, through 4 MB | Added, us | Percent |
| --- | --- | --- |
| 0.6 ms | 6.5 | 1.0 |
| 2.4 ms | 26 | 1.1 |
| 10 ms | 37 | 0.4 |

`MPI_Init` and `MPI_Finalize` each take about 30 ms longer on 7 ranks of one host, and a rank's first call 0.1 to 3 ms. A watchdog woke six times a second in a traced run on a crowded machine. Nothing was changed there.

## What each change gained

One rank on a busy Intel machine, where builds took turns on each core. Mean ns added to an exchange, over six runs; about 5% is noise. Each row has its own figures before.

| Change | 245 us | Through 4 MB | 2.4 ms through 16 MB | Kept |
| --- | --- | --- | --- | --- |
| System calls without the C library, and no locked exchange in the chores | 1,718 to 1,576 | 3,022 to 2,852 | 25,500 to 23,500 | Yes |
| The first half of that, with hot code and data gathered by a linker script | 1,870 to 1,755 | 2,809 to 2,734 | 25,300 to 23,500 | No: the script adds nothing |
| Prefetching the next wrappers and their data as long work ends | 1,865 to 1,748 | 3,082 to 3,036 | 26,400 to 26,700 | No: the first call pays what the others save |
| One copy of the usual path for all wrappers | 1,576 to 1,799 | 2,852 to 3,008 | 23,500 to 25,100 | No |

**On 24 ranks of the idle machine the kept change did not show.** In two runs each, work of 245 us cost 0.70 and 0.75% before, and 0.80 and 0.67 after. Work of 2.4 ms through 4 MB cost 0.97 and 0.97 before, and 1.34 and 0.98 after.

While looks are over budget, a long op's alarm now serves the exchange after it too. That halves the alarms of such a job: 1,999 for 1,000 ops before, and at most 1,050 now.

## Real programs

These are parts of the cost, and no slowdowns: the timing of whole runs failed, on a crowded machine and then for lack of time.

| Program | Measured | Figure |
| --- | --- | --- |
| miniWeather, 8 ranks, busy machine | Samples in the probe; its system calls | 0.25%; 0.28% |
| FESOM2, the same | Samples in the probe | 0.53% |
| Solver at about 16,000 sums a second, 7 ranks, busy machine | Wrappers switched on and off, three runs | 0.5 to 1.1%; TALP 3.2 to 3.7; control -0.7 to -0.2 |
| LAMMPS, 24 ranks, idle machine | Some core held by lastin's threads, in one short run with its start | **3.5%**, of which the agent is most. The longest hold was 8.9 ms. |

## What would gain, at the price of an answer

None of these was built.

| Change | Gain, estimated | Price |
| --- | --- | --- |
| An alarm every 4 ms | 0.1% | Delays of 7 to 9 ms can lose their stacks. Where the kernel ticks every millisecond it would cost only some needless looks, but no such kernel was at hand. |
| A long op is overdue after 4.1 ms, not 2.5 | 0.2 to 0.3% with ops of 2 to 4 ms | Delays of 3 to 4 ms in such ops lose theirs. In a third of the ops the alarm is the next timer due, and moving that took 14 to 30 us on the Intel machine. |
| No reading of the CPU clock if rseq shows that the thread kept its core | 0.05 to 0.15% | Time that a hypervisor steals would be called work. On a machine with no hypervisor it would be exact. |
| No clock reading between calls that post messages | Under 0.1% | A loss between them would be put after the posts, and so on the wrong rank. |

Leaving the on-time perf event running through a short exchange would save about 0.1% with ops of 8 to 15 ms, at no such price. It was not built either.
