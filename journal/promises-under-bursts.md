# The promises, checked against bursts and the lottery

A model that wrote none of that design checked it on a crowded virtual machine. It wrote the fixes below itself, and nobody else has read those.

## In the simulator

The jobs are those of `tests/agent/never_ordinary_test.cpp`: 2 to 15 ranks for up to 100 s, with delays of 1 to 40 ms. A throwaway driver gave them fresh seeds, and also held each to these:

| Promise | Witness |
| --- | --- |
| The last rank is named, and its time is within `error_ns` | The true times, by `tests/mpi_sim/judge.h` |
| Generations come in order, none is skipped, and no entry has two versions | The simulated collectors |
| A delay has its cause, reads `unexamined` or `unknown`, or is dropped | The same job without its delays |
| Ranks' totals have no hole, and are right to 1% | The true times |
| Saving has caught up 2 s after the last fault | The ledger, every 20 ms |

Half of a storm's kills, pauses and cuts begin inside a burst. An overload has a delay in every step, or in every second.

| | Jobs | Saved generations | Faults | Delays named | Wrongly "all did alike" | No cause, or another rank's |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 600 | 100 million | 6,013 | 1,506,807 | 24,102 | 86 |
| After, on other seeds | 270 | 49 million | 2,619 | 958,730 | 2 | 7 |

The second row has no lossy links, and more overloads of two or three ranks. It also walks every generation that lost a millisecond. The judge's first complaint about each job was read, and none was of a last rank, an order or a time.
Saving always caught up in time, which was not asked of lossy links.

140 further jobs found the baseline's bug, and one more wait that was put on the waiter. With every fix, 48 more had 311 faults and 56,990 named delays, and no wrong answer.

| Finding | State |
| --- | --- |
| [A peer's delay in the step before read as doing alike](bugs/peers-earlier-delay-reads-as-alike.md), with no fault | Fixed |
| [One long stop hid later delays](bugs/long-stop-hides-later-delays.md) | Fixed |
| [Vague clocks mixed up generations](bugs/vague-clocks-mix-up-generations.md) | Fixed, but for the two in the table |
| [A baseline that came during a survey made one rank's delay that of all](bugs/baseline-comes-during-a-survey.md) | Fixed, with no kept test |
| [A lost core is found an op late](bugs/lost-core-is-found-an-op-late.md) | Open. Five of the seven name another rank, and the two of those that were read look like it. |
| With two ranks that each have a delay in every second step, the least of those reads as ordinary after a restart | It is then no longer unusual for its op, so nothing is promised. It is the other two. |
| Where 30% of datagrams are lost for good, 7 of 40 lossy jobs dropped generations, and three did not finish within 6 s and lost up to 2 s of totals | They say so. None did at 2 or 10%. |
| Where a backlog's walks come too late, the sum of causes is as low as a quarter of the truth | The rest reads `unexamined`. Samples do not stand for it. |
| With each agent stalled for up to 300 ms now and then, 1 of 90 jobs once saved after 1.02 s | Several stalls in a row use up the slack. |

## On real processes

Open MPI jobs of 30 s ran on three or four hosts in network namespaces, three jobs on two cores. Agents, keepers, collectors, launchers, ranks and hosts were killed, stopped and cut off at random, while three followers and a reader asked.
The witness is each rank's own clock. It checks that answers never change and come in order, and last ranks, durations, causes, step numbers, totals and the run's state.

Before the fixes, 24 jobs had 482 faults, 332,690 generations and 1,006,549 answers. No saved generation changed, and none had a wrong last rank. The checker objected to four jobs:

- Two had [a doubted guess of steps](bugs/storm-shifts-step-numbers.md).
- One had a pause of 98 ms in the step after a delay, which the checker took for that delay.
- In one that ran at half speed, ranks' work was 7% more than the ops that the witness times. Lost cores between those would explain it, but that was not traced.

With all fixes but the baseline's, 16 more jobs had 415 faults, 770,806 generations and 687,397 answers. Again no saved generation changed, and no last rank was wrong. It objected to four, of which only the first is understood:

- The same doubted guess.
- Twelve early steps under `--step-at MPI_Waitall` were shown, and then read `pending` for a while. The manual lets those answers change.
- `after_steps` took 2.2 s in a job that ended among faults, where the checker allows 2.
- In one at half speed, a stopped host read `unknown`, which is a known issue, and one step did not name its delay as the checker wanted.

A StarPU job of three ranks, each with its own agent, had six agents killed and four stopped. All 502 generations were saved. Of 77 delays, 73 were judged right, four were misses on its crowded cores, and none was wrong.
