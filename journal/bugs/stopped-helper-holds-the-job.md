# A stopped helper kept a job from ending

Fixed. Found by a model timing f430a28.

**How it showed.** A plain and a profiled job took turns on 24 cores. A script listed each one's processes as its loop began, and stopped and continued those every 0.4 s.
About two pairs of twenty never ended. In 110 pairs on four cores it did not happen again.

**Wrong guess.** That hang was not the profiled job's. It came twice more in 28 pairs after the fix below, and then the profiled job had ended: what was left was the plain job's `mpirun`
(Open MPI 4.1), with no ranks, waiting on a futex. It did not show in 32 pairs with 0.2.0, nor in 336 plain jobs on four cores that were stopped for up to 3 s at their end. But 70 of the 205 that were stopped
about as they entered `MPI_Finalize` exited with 1. So a script that times jobs in this way must limit its wait for `mpirun`.

**What the search found in lastin.**

- Ranks left `MPI_Init` while their keeper was still starting collectors, and before it had forked the agent. In 11 of 14 jobs the script missed agents. Twice it took an agent, or a collector, for the other job's.
- Each kind of helper was then stopped for good, just before `MPI_Finalize`:

| Stopped | The job ended after | Now |
| --- | --- | --- |
| `lastin-stderr` | Never. `mpirun` waits for the rank's standard error, and `SIGALRM` does not end a stopped process. | 0.4 s |
| The keeper | 21 s | 0.4 s |
| The keeper and the agent | 10.3 s, with the last records lost | 1 s, with all saved |
| The agent | 2.4 s | 1.2 s |
| All collectors | 3.1 s | The same |
| The launcher's guard, or its witnesses | 0.4 s | The same |

**Fix.** Ranks wait until their agent runs. When the rank that started a keeper has gone, the kernel continues the keeper's process group (`F_SETSIG` on the pipe between them), and the relay's
own limit is a `SIGKILL`. A rank in `MPI_Finalize` continues a keeper and an agent that have both been held for 0.8 s, and kills them if they still are a second later. A host's silence before the ranks' end counts towards the 6 s that the others wait for it.

**Not done.** A flat two seconds in `MPI_Finalize`. An agent that is working off a backlog, or reading a large program's symbols, is as silent as a lost one, and `srun` kills it when the ranks end. That would lose records of a healthy run.

**Tests.** `test_the_job_ends_though_helpers_are_stopped_for_good` and `test_all_helpers_have_started_when_mpi_init_returns` in `tests/e2e/test_mpi_start_and_end.py`, and
`MpiJob.AgentsEndWithinTwoSecondsOfTheRanksIfAHostHasLongBeenCutOff`.

## The same script's slowdown

It seemed to have grown since 0.2.0. The agents' start fell in the timed loop, and agents that were never stopped ran on beside both jobs. In a steady loop of four ranks, on a loaded machine,
with two runs of each:

| A second | 0.2.0 | Now |
| --- | --- | --- |
| One host: the agent's CPU time, and its turns on a core | 19 to 20 ms, 31 | 13 to 14 ms, 29 |
| Four hosts: all agents' | 91 to 112 ms, 1,030 to 1,450 | 90 to 107 ms, 1,800 |
| Four hosts: datagrams, under `strace` | 4,300 | 3,900 |
| One host: collectors and shipper | 29 to 31 ms, 173 to 181 | 31 ms, 205 |

One new cost was waste, and is gone: an agent with no shipper looked for thread 0 in `/proc` at each reading of a log of turns, 290 times a second on four hosts.
