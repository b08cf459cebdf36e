# Trials of new windows were void under Open MPI 5

**Found by** the gate: `test_the_delayed_rank_is_named[build-openmpi5-an agent a rank]` had 179 void trials beside 625, all in the follow-up test of `windows/Win_create`. No answer was wrong.

**Cause.** The test's job, not lastin. conda-forge's Open MPI 5 prints a complaint about UCX on each rank for each new window. mpirun passes those on, on the ranks' own cores, so the witness saw
ranks queued for milliseconds and had no one culprit. The follow-up runs only after a miss in that row, so it showed seldom. On a loaded machine, 220 trials each of `Win_create` and `Win_allocate`:

| | Void |
| --- | --- |
| 1593be0 | 31 and 34 |
| With the mends | 44 and 37 |
| With the mends, and UCX's component left out | 21 and 19 |

**Fix.** The job leaves that component out, as Debian's own settings do. No limit changed.

**Left.** Open MPI 5's `MPI_Comm_create_from_group` gets slower with every call, without lastin too: 64 calls take 1.5 s, and 880 over 20 s. A follow-up test of that row would time out.
It needs a miss in that row first, and its trials are nearly always void, since all ranks sleep in the call.
