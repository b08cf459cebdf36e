# A test of the fixes to how jobs start and end

A model read the changes from b8ab7e0 to 25881ba in the MPI probe, the roll call and the launchers, and ran both builds as real
processes, with Open MPI 4.1 and MPICH 4.0. The test was short, on one loaded machine. All four finds are regressions: b8ab7e0
passes each. They went to their fixer at once, and were not tried again on a later build.

## Finds

| What happens at 25881ba | Passes with | Cause, as read in the code |
| --- | --- | --- |
| Under `ulimit -s unlimited`, 32 threads that each call MPI take a rank's address space from 0.4 to 2.4 GB. With `ulimit -v 2500000` and `MALLOC_ARENA_MAX=2`, a `malloc` of 1 GB then fails, and the job aborts. After `mlockall`, a rank's resident memory goes from 0.3 to 2.3 GB. | `ulimit -s 8192` | `prepare_sampler` lends each thread a signal stack of up to 64 MB, though its own has 2 MB. |
| With `LASTIN_ROLL_CALL=off` and a Hydra name server that is down, the job aborts with 255. Alone it never asks that server. | No `-nameserver` | `all_ranks_have_lastin` now publishes names whatever the setting. |
| Under Open MPI, a program leaves an attribute on `MPI_COMM_WORLD`, and its agent is stopped. The job takes 32 s for 12, nothing is said, and the agent stays behind. | No attribute | `after_finalize` cannot tell a hung agent from one that waits for another rank's callback. |
| Under Open MPI with an agent for each rank, one rank's delete callback on the world takes 8 s. The run reads `incomplete`, though all is saved. Seen twice. | One agent for all ranks | The agents' 6 s now run during that callback. |

The last, and the agent that stays behind, are costs that [the fix's note](../bugs/world-callback-not-recorded.md) accepts.

## What held

| Tried | Result |
| --- | --- |
| The 31 scripts of earlier finds about jobs, and nine of [the test of MPI jobs](mpi-jobs.md) | All pass. |
| The agent's start under Valgrind, gdb, ASan, TSan and `-pg`, and with `SIGCHLD` ignored | All generations are saved. |
| MPICH over TCP: 20 jobs, with threads, asynchronous progress, unreceived messages or three proxies. Two more with a proxy paused in the last barrier. | None hung or failed. |
| Open MPI: ports and spawning, also after one rank has passed 16,383 sets of ranks. Fortran, with both libraries. | No hang, and the right counts |
| At a terminal, 40 rounds each of `SIGUSR1` to the launcher, to its group, and to all its namesakes in `pkill`'s order | The job got each once. At b8ab7e0 it got the group's twice. |
| Ten kinds of signal to a job's processes, and suspensions of 12 s, also at `MPI_Finalize` | All generations are saved. |
| Seven random MPI programs: healthy, or with a rank or an agent stopped or killed, or ended by `SIGTERM` | The checker found nothing in 8,781 generations, 5,586 last ranks and 182 causes. |

## Changed tests

Those of this part are as strict as before. The known bug of the roll call now stands for `srun` only, and its old case is a
passing test. `test_mpi_waits.py` exempts only the four calls that are newly wrapped, none of which waits.

## Leads

Read in the code, and not shown.

- `spawn_unnoticed` clones with no exit signal, which QEMU's user mode may refuse.
- One small signal stack on any thread moves all samples to the ordinary stacks, where a small one can overflow.
- `check_same_store` waits 5 s for the run's folder. NFS may remember for longer that it was absent, and a right job is then refused.
- A call site's fingerprint now reads as far as 64 library frames up. Coroutine stacks that are unmapped and remade with other sizes may fault there.
- Under MPICH, a failing delete callback of the world that runs early in `MPI_Finalize`, and is ignored, may still fail the job.
- Two signals to a terminal's group in quick succession count as one for the witness, so the job may get three.
- Not tried: Open MPI 5, MPICH 5, mpi4py, and the end of a `--hosts` run that is cut off from standing collectors.
