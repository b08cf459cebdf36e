# The standby and stopped helpers, checked by a model that wrote neither

41 Open MPI jobs of two ranks, at up to 100 generations a second, 16 at once on four cores, in the release build. Each had its own order of
kills and stops of standby, keeper and agent: in `MPI_Init`, mid-run, during a recovery, or about `MPI_Finalize`. Each order ran once.
25 more were void, since the script itself held a rank.

| Promise | Found |
| --- | --- |
| Any one of the three brings back the rest | With kills alone, every clean job saved as many generations as it counted. |
| No process is left | None, also after `MPI_Abort` or a killed rank. |
| No saved record changes | None of the first 30 to 80, which were read before the faults. |
| The job never waits | Its longest step took 70 ms. For its end, see below. |
| Totals count once | After four restarts, each rank had 16.8 to 16.9 s of the program's own 16.84 s. |
| A hang in an idle communicator is told | Rank and line were right after 10 to 12 s of rest, also after a restart. |
| A stopped agent is replaced or continued within a second of the ranks' end | **Broken in nine jobs.** |

## A stopped helper with a second fault

In those nine, the end took 10 s, and the run read `incomplete`, with its last generations counted as neither saved nor dropped.

- A helper was stopped, and the one that would have stood in for it was killed (six).
- All three were stopped after an earlier restart (two).
- Three were stopped in a job with two agents (one).

`await_agent` continued the helpers only if the first keeper and the first agent were both held. It now also continues their group after any 1.5 s of waiting.

## Changed tests, by reading

| Change | Verdict |
| --- | --- |
| The test of a stopped keeper and agent is split | As strict. The old checks and limits hold under a debugger, and the old fault must now lose nothing. The debugger's half needs root. Neither looks for the standby. |
| Two tests of a lost host kill the standby too | As strict: the same checks, and a lost host has no standby. |
| A job that is killed whole loses its wardens too | As strict. |
| Schedules wait on the monotonic clock | The same limits. |
| A busy machine leaves a patch undecided | Stricter, since that fails the run. |

14 tests that kill or stop keepers, standbys and wardens passed in each of eight copies at once, on four cores under ASan.
`end_job` in `test_operating.py` kills collectors without looking for their wardens. It only cleans up, and was not stressed.

## Not tried

Overload, a job that keeps its agent busy, MPICH, several hosts, a killed launcher, and TSan.
