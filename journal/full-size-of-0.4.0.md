# Where the time goes at full size, on separate machines

Models measured this with 0.4.0, on 64 virtual machines of 8 cores, with 64 processes on each and three more machines as collectors. Traffic went through tunnels, with a round trip of 2 to 3 ms.
**The hypervisors took 0.4 to 1.5 cores from the median machine, and up to 5.4 from the worst.** So the table shows a very noisy cluster, and cannot show 2%. Runs had 100 to 400 steps, and not a night's.

Times are in ms from the previous step's last arrival, by the programs' own logs, with clocks aligned to about 1 ms. Three figures are when half, 90% and all had got there, as medians over the steps of one run.

| | MPI, 4,096 ranks | Without lastin | The runtime, 4,096 nodes | Profiling off |
| --- | --- | --- | --- | --- |
| **The limit:** the ops on the longest path, with free messages | 18 | 18 | 25 | 25 |
| **The mean step,** in three runs that took turns | **166, 164, 175** | 129, 126, 143 | **73.5, 91, 90** | 70, 89, 86 |
| Slowdown, % | **29, 30, 23** | | **5.0, 2.4, 4.8** | |
| The logged steps: median, slowest 1% | 156, 273 | 123, 183 | 72, 101 | 65, 89 |
| Released | 26, 37, 79 | 25, 34, 62 | 12, 17, 26 | 8, 12, 21 |
| First work ended | 32, 46, 95 | 31, 41, 73 | 26, 30, 49 | 22, 26, 43 |
| Second | 43, 65, 121 | 41, 55, 93 | 28, 34, 58 | 24, 30, 52 |
| Arrived | 62, 101, 156 | 55, 81, 123 | 38, 46, 72 | 34, 42, 65 |
| **The long tail** | 55 | 42 | 25 | 23 |
| **Until 90% have arrived, %:** working as asked | 18 | 22 | 45 | 50 |
| Woken late from that work | 2 | 2 | 3 | 3 |
| Waiting for the release | 29 | 33 | 29 | 22 |
| Sending, and waiting for neighbours | 19 | 17 | 7 | 8 |
| Arrived, and waiting for the others | 32 | 26 | 16 | 16 |
| **Why last:** share of last arrivers on the eight machines that lost most to their hypervisor, % | 66 | 61 | 44 | 61 |
| **A median machine's second,** CPU ms and turns on a core: the program | 1,655; 33,100 | 1,334; 34,100 | 511; 7,800 | 493; 8,400 |
| Its agent. The root's takes 49; 436. | 42; 327 | | | |
| Its ranks' watchdogs | **97; 1,064** | | | |
| Start and end, s | 7.4, 1.3 | 5.0, 0.5 | 0.3, 0.6 | 0.2, 0.5 |

No rank or node uses a disk. A collector held 6 MB after seven recorded runs. `why` took about 0.1 s and `top --by rank` 0.7 s; each was timed a few times only.

## What it says

- **It is the tail, and slower machines cause it.** lastin cannot mend that, but it must not feed it.
- **Noise breeds cost.** In a noisy job most ops are overdue and most generations unusual. Each rank's watchdog then woke 17 times a second, for 90 us each, and together they took twice the agent's time.
  On one quiet machine they do not show at all.
- **The 23 to 30% is not traced.** These ranks nap 500 times a second, and each of their turns took 50 us under lastin and 39 to 44 without. Perf events, which cost at each context switch, are one suspect.
  With 6 spinning ranks on each machine, one pair read 5%.
- **Agents wake 13 times a beat,** each at a moment of its own. Over 64 machines their CPU time adds up to 2.7 s a second, so on full nodes some rank would nearly always be held.
- **On the runtime the release is 4 ms later** with profiling, in the one logged pair, and the later phases are no longer.
- **Waits of unknown cause** led 28 of 101 steps in one run, 39 of 301 and 95 of 1,101 in two others, and 90 of 151 with 4,096 agents.

## Pushed further

| Run | Saved | Delays named | Seen |
| --- | --- | --- | --- |
| 4,096 ranks, with delays of 300 ms | 301 of 301 | 27 of 27 | |
| The same under faults: a collector's power, two agents killed, the collectors cut off for 12 s, an agent stopped for 8 s, a machine frozen for 4 s | 1,101 of 1,101, and none changed after a follower had read it | 107 of 107 | The frozen machine read as one rank's op, which "usually takes 108 ms" where 6 is true. An agent's resident memory rose from 166 to 292 MB at that moment. |
| 4,096 agents, by `LASTIN_TRANSPORT=udp`, with delays of 500 ms | 151 of 151 | 12 of 12 | Each agent took 7.5 ms and 86 turns a second, for one rank at 5 steps a second. |
| 16,384 ranks, with delays of 1 s | 101 of 101 | 7 of 7 | `MPI_Init` took 38 s, with no plain run to compare. An agent's private memory grew from 4 to 42 MB in 55 s, and had not stopped. |
