# no-roll-call-hangs

Open. Found by a model testing 1593be0.

## How it showed

With `LASTIN_ROLL_CALL=off` under `srun`, a rank without the preload hangs the job.

## Cause

The others meet in collectives inside `MPI_Init`, which that rank never enters. A collective cannot be withdrawn, and
that rank's wildcard receives would take any message.

## Fix

In part. The setting now skips only the check through a folder, so up to 1,024 ranks under `mpirun` are safe
(`test_under_mpirun_the_roll_is_called_even_if_no_folder_is_shared`). Without a name service or a shared folder the ranks would have to find each other through the collectors, which
needs a new protocol. [roll-call.md](../roll-call.md) has the other ways.

## Test

`test_without_a_roll_call_a_rank_without_the_preload_does_not_hang_the_job` in `tests/e2e/known/test_probe.py`.
