# What MPI costs once lastin works in bursts

Models measured this on a virtual machine of 32 AMD EPYC cores. The job is `bench/mpi/halos.c` on 24 ranks, paced by the clock. Its neighbours differ from those of the model on which the changes were tuned.
0.4.0 and the new build took turns. [bursts.md](bursts.md), [chains-on-a-budget.md](chains-on-a-budget.md), [walks-between-hosts.md](walks-between-hosts.md) and [chores-of-a-rank.md](chores-of-a-rank.md) have each change by itself.

## Slowdown

In percent, for three whole runs. The new build's lasted 20 s. Those of 0.4.0 lasted 5 s, which adds about half a point for its start.

| Sums a second, and hosts | 0.4.0 | Now | Control |
| --- | --- | --- | --- |
| 40, one | 4.8, 4.7, 3.0 | 2.5, 2.9, 2.5 | -5.3, 0.4, -0.8 |
| 40, twelve | 7.5, 5.3, 3.7 | -0.8, 3.0, 0.5 | |
| 400, one | 6.2, 5.9, 4.1 | 1.7, 2.7, 1.3 | 0.9, 0.2, 0.6 |
| 400, twelve | 8.4, 4.3, 2.8 | 2.3, 2.4, 1.8 | |

The cost has about halved, and **2% is missed**. One plain run serves a whole round, so the control's error is in every figure of that round. The first round at 40 sums is void.

## Where it goes

Held time in percent, in runs of 3.5 s. The last three runs of six ran out of time while other guests took the machine, which left two of 0.4.0 and one of the new build.

| Sums a second, and hosts | 0.4.0 | Now | Noisy, now | Holds a second: 0.4.0, now | Agents' CPU time, % of a core: 0.4.0, now |
| --- | --- | --- | --- | --- | --- |
| 40, one | 2.3, 3.3 | 1.3 | 1.6 | 138, 107 | 2.5, 1.2 |
| 40, twelve | 4.0, 3.9 | 2.1 | 2.6 | 1,640, 678 | 14.5, 6.2 |
| 400, one | 3.7, 3.6 | 0.9 | 1.4 | 168, 99 | 3.2, 0.6 |
| 400, twelve | 4.1, 3.8 | 1.7 | 1.3 | 1,397, 587 | 16.3, 5.5 |
| 4,000, one | 2.7, 3.0 | 1.1 | 1.0 | 145, 115 | 2.5, 0.9 |
| 4,000, twelve | 3.8, 2.9 | 1.5 | 1.1 | 975, 409 | 12.4, 5.0 |

The limit is about 0.2% held, for reading the arrivals, and 0.1% on the ranks' threads.

## What stands in the way

| Part | Now | Floor | What is known |
| --- | --- | --- | --- |
| On the ranks' threads | 0.6 to 1.2%, and about 2% with a working set of 4 MB | 0.1 | About half is some 800 cold system calls a second. With ops of 0.22 ms it read worse than 0.4.0, and the larger ring is a suspect. |
| The first agent's turn and its walks | 0.6 to 1.2% on one host | 0.2 | A walk takes 8,200 instructions for an exchange, where 700 would read it. At 40 sums every generation is walked. |
| Hops between hosts | 0.4 to 0.8 more | One round for each crossing | A noisy path takes about 40 messages in a row. |
| The collectors | About 1% of a core, on three cores at once | Under 0.1 | They overlap the burst, but take as long as a light turn. They will be the limit once the agent is cheaper. Summaries are not yet batched. |
| The first half second | 19 to 71 ms | | Each rank's first unwinding, symbols, and the quick pace |
