# no-roll-call-hangs

Open. Found by a model testing 1593be0.

## How it showed

With `LASTIN_ROLL_CALL=off`, a rank without the preload hangs the job.

## Cause

The others meet in collectives inside `MPI_Init`, which that rank never enters. A collective cannot be withdrawn, and
that rank's wildcard receives would take any message.

## Fix

None for `srun` and Hydra. Letting the setting skip only the folder, and still asking the name service of an `mpirun`, mended those jobs. It was taken out when a model
found that Hydra ends a job whose name server is down, and no setting avoided that. Without a name service or a shared folder the ranks would have to find each other through the collectors, which
needs a new protocol. That was not built. A job's own collectors start only after the ranks have met, so it would serve only standing ones, and one that died as it gave the verdict
would hang a healthy job. [roll-call.md](../roll-call.md) has the other ways.
Open MPI's name service is now asked whatever the setting. That mends its `mpirun`, and not the jobs under `srun` for which the setting exists.

A job with a `--store` is recorded only if its hosts share that, so its roll is now called there whatever the setting. Only jobs with standing collectors are left.

A prototype put a key into PMIx before `MPI_Init`, whose own fence spreads it. Under Open MPI 4.1, ranks found each other's keys within 4 ms. But a missing key showed only as a timeout
of 2 s, which each rank meets by itself, so a stall would give a healthy job's ranks different verdicts and hang it. It would also do nothing for PMI-2.

## Why MPI alone cannot do it

Until it hears from another rank, a rank sees the same whether that one is slow or has no lastin. So some rank must speak first, to one that may have none.
A message can then be taken by the program's wildcard receive, and a nonblocking collective is matched with the program's first. A blocking one, such as `MPI_Comm_create_group`, is invisible to it, but cannot be left.
So every safe roll call needs something outside MPI that all ranks reach, and the setting is the user's word that the folder is not that.
What is left is a new service, in the collectors or in `lastin mpi`. Hosts that could not reach it would no longer be recorded, and today they are.

## Test

`test_without_a_roll_call_a_rank_without_the_preload_does_not_hang_the_job` in `tests/e2e/known/test_probe.py`.
