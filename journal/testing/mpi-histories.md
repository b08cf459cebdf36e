# Histories of MPI models

A model read the MPI probe, the agent and the step recorder at f195e2d, and held lastin's answers against what the ranks of real jobs logged.
The jobs had four ranks on four cores of a shared machine, under Open MPI 4.1 and MPICH 4.0. Host names and `--transport udp` stood in for hosts.
The finds went to their fixers at once, and were not tried again after any fix.

No job hung, and no saved record changed. All finds but one are about steps, and none needs a fault.

## Finds

Each repeated under both libraries, and passed with its trigger left out. The programs have 200 steps and one delay in step 150, except the last.
The causes were read in the code.

| Program | What happens | Cause |
| --- | --- | --- |
| Two components mark their steps, and the larger lacks rank 0. Or rank 0 is an output server. | There are no steps, and readers are told to call `lastin_step`. With components of equal size it happens by chance. | A barrier's root is its agent, so any on rank 0's host can be chosen. Marks ride only on those that hold rank 0. |
| Two unmarked components run side by side. | The delay is in step 149. | For the same reason, the other component's barrier ends each step. |
| An unmarked model replaces its communicator in step 80. | Steps 80 to 200 are numbered 1 to 121, and the earlier ones are lost. No doubt is shown. | A found loop is tied to one barrier, and the same calls on another start no search. |
| Every 50 steps a model makes its new communicator, and then frees the old. | Two barriers take turns. 100 steps are saved, and 50 healthy ones read as one slow step that is charged to a rank. | A barrier is reused only if it was freed before the new one was made. |
| A marked model sums on the world in its first 30 steps, and then in every tenth. It sums on its own communicator in all. | 153 steps are dropped, as unmarked or without a collective. | The barrier is chosen after eight steps. |
| Marked steps of 3 ms sum on the world in every fourth. | 147 are dropped. With steps of 15 ms, none is. | The choice is made on the first barrier's first batch, before the others' are seen. |
| Two unmarked components sum on the world in every fifth step. | There are 40 steps, and no doubt is shown. | Only loops on barriers of one size are rivals. |
| Five wrappers in the executable lie above `MPI_Allreduce`. | A check and a solver are one call, which `--step-at` cannot part: 800 steps. A doubt is shown. | Only a library's frames are followed past five. |
| `MPI_Waitall` has 900 requests. | The delay of the last peer is `unknown`. | Only the first 256 peers and tags are asked about. |
| Only the component without rank 0 marks its steps. | 32 to 156 of 600 are dropped. | Rank 0's barrier is cut at the times of another component's marks. |

## A random program under faults

The program makes nine kinds of communicator, logs each entry, and marks no steps. It ran 41 times with 40 new seeds, on one host, over UDP and on three host names.
The faults were none, a stopped agent, a stopped rank, a killed rank, SIGTERM, a killed agent and a cut, each with both libraries.

| | |
| --- | --- |
| Saved generations | 47,109 |
| Dropped | 354, all after an agent was killed |
| Last ranks that led by 0.5 ms | 30,143, of which one differed from the log |
| Causes of injected delays | 1,019, all right |

The checker failed three runs.

| Run | Why |
| --- | --- |
| SIGTERM before the first generation | The checker does not expect an empty `world`. |
| Rank 0's agent killed at the start | Two barriers had no name granted, and kept those of their making. The run read `incomplete`, and left a file for `recover`. |
| A last rank that was 1 ms early in the log | The record has that rank blocked for 3.5 ms, probably on the mapped log, between its stamp and its call. Two more runs of the seed passed. |

## Shapes of models

A second program has 29 shapes, among them couplers, output servers, ensembles, wavefronts, transposes, lagged sums, MPI-IO, windows, polling and solvers.
It injects delays of 40 ms, and runs with and without marks.

| Tried | Result |
| --- | --- |
| 98 healthy runs, with 53,704 generations | Every generation was saved. Of 4,644 last ranks that led by 0.2 ms, one differed from the log, in a run whose cores were contended. Of 1,008 delays in runs with the right count of steps, only those of the finds above were missed. |
| 49 more, nearly all with a fault and a live reader: collectors, agents, ranks or `mpirun` killed or stopped, the whole job stopped, a hang, `MPI_Abort`, `exit` and a crash | Every generation that all members entered was saved, unless an agent was killed. 100,552 records that were read live read the same afterwards. A rank that ended early was named. |

In some contended runs `top --by node` charged ranks more than was injected. No witness measured what they really lost, so that was not judged.

## Leads

- After rank 0's agent is killed at the start, `why world 0` exits with 2, "no barrier named world".
- Where components take turns and only the second marks, UDP runs dropped 2 to 9 steps in three of eight healthy runs. The marks may come after their generations.
- If rank 0 is an output server on a host of its own, a marked run has one step, as long as the run.
- A marked step is saved with its delay unexplained if that lies in the next generation, and that one is dropped.
- When an agent is killed, the run's note says that a node "was silent for 6 s, even to its own host", though its rank is healthy.
- A nest that starts midway, with three sub-steps on its own communicator, becomes the steps: 300 for 200. If it runs from the start, there are 199.
- `status` names nobody while a rank's neighbours wait for it in a halo exchange, and no collective has been entered.
- Not tried: Fortran, threads, more than four ranks, standing collectors, and runs of over 20 s.

## A delay early in an agent's pause

A whole run failed `mpi_hosts` under ThreadSanitizer: one delay of 44 read `unknown`. It came 0.45 s into a pause of 8.5 s of its host's agent.
The first guess, that a starved walk had run out of time to ask, was wrong. It takes a quick machine: 8,300 steps fitted in the pause,
so the rank's entries went round, and on a slower one they do not. The simulator then showed two faults of the product.

| Of 16 delays early in such a pause | Named |
| --- | --- |
| Before | 5 or 6 |
| Each step had a long stretch, so the 4,096 marks went round sooner than the entries that they should outlive. Marks that show a delay of 1 ms now have a ring of their own. | 14 |
| With the entries gone, a walk steps back by the arrival's rounded length. That could end some nanoseconds inside the wait before, which was then skipped. | 16 |

A ring of marks eight times as large would have cost 900 kB a thread, against 80, and only moved the limit. In a wider search, over four shapes of step,
two of jitter, good and bad clocks, and the root's agent or another, 3,840 of 3,840 were named.

## A search under load

347 schedules then ran, drawn from all three builds, five to seven at once on ten cores of a saturated machine. For part of the time a real-time thread took
a core for 2 to 47 ms, eight times a second. One failed: in `mpi_hosts`, a rank that was stopped for 8.5 s inside a sum read `unknown`.

By its log that rank had yielded in the sum for 25 ms before the stop. The agent divides a loss by its forced switches unless the watchdog notes the stop within 50 ms,
and at a load of 70 it probably did not. The marks were not kept, so that is an inference. A sleep that the kernel's account tells apart from the queue now counts no turns.
