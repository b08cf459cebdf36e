# The fixes of repairs and stacks

A model read the changes to the store, the launcher and the MPI probe from f195e2d to 9b482d4, and ran both builds side by side
as separate processes. It had four cores of a heavily loaded machine, and hosts were network namespaces. It ran the finds again at a9b3ef3.

## Finds

All are regressions: f195e2d passes each. The causes were read in the code.

| Name | What happened | Cause | At a9b3ef3 |
| --- | --- | --- | --- |
| `early-sample-cuts-healthy-op` | An op that is on time blocks signals for part of its work, and then waits in `ppoll`. That ended with `EINTR` in 81 of 100 steps, and `sigtimedwait` got `SIGURG` in 86; f195e2d had none. With the sections at random places it was 35 of 800, against 2. | eac5355 sampled every long op, and a timer fires up to a tick after the mask was read. | Mended by f102534 |
| `peers-mix-gives-wrong-stack` | Balanced ranks run different routines in one op of 150 ms, and one is 25 ms late at its end. The stack was its usual routine in 10 of 10 steps, and in 7 of 10 if routines alternate by step. | A call's usual time was the mean over unlike runs. | Right in 20 of 20, since usual runs are no longer sampled |
| `python-sleep-gets-an-early-stack` | A sleep of 15 ms in Python had the stack of the function before it, in 18 of 20 steps. | A blocked sample took the frames of an earlier running one. | Mended by f102534 |
| `progress-poke-blames-the-waiter` | A rank that waits for a flag in a window, and calls `MPI_Iprobe` every 5 us, was the cause in 20 of 20 steps. | 30da163 counted its backoff as work. | Mended by a824ae9 |
| `old-killed-job-cut-reads-whole` | Files of a killed job of 0.1.0 are emptied, or are an older copy. Saved generations read `pending`, and with all three so `verify` exited with 0. | cbde352 took any file that ends on a frame for a repaired one. | Mended by 9b8d907 |
| `zeroed-commits-pass-for-torn` | The last block of all three files of a killed job is zeroed. In 3 of 3 runs, 20 to 38 saved generations read `pending`, and `verify` exits with 0; f195e2d gives status 3. With one or two files so, they read `saved`. | Zeros count as one torn commit even if they cover many. Only commits since the last status are at risk. | Open, and [mended later](../bugs/zeroed-commits-pass-for-torn.md) |
| `asan-warns-on-small-stack` | With a stack of 256 KB or less, each rank of an ASan build prints a warning about `swapcontext`. The job runs. | dd11402 changes stacks. | Not run again; that code is unchanged |

## What held

| Subject | Cases |
| --- | --- |
| Run states and `delete` | 8 ways to stop or kill an MPI job's ranks, agents and collectors on three hosts. No job with live collectors or agents was deleted. |
| A full disk | 3 jobs read while it was still full, two with one collector ahead. Six commands had the same statuses and numbers of rows in both builds. |
| Five standing collectors | 4 runs with three or all killed or paused, and `recover` with the list reversed. All 300 generations were saved each time. With one collector dead, `recover` takes 1.9 s where it took 0.4. |
| Cut files of a job of the new build | 6 kinds of damage gave the same statuses in both builds. |
| World callbacks, Open MPI 4 | 7: killed, exiting, aborting, slow, and with a barrier |
| Attribute keys | Fortran, `mpi_f08` and C++ under MPICH and Open MPI printed what they print alone. |
| Small stacks | 10 cases, on threads and under `prlimit`, with ASan and TSan. The 8 that ran alone ran profiled. |
| Stacks and polls | 17 more models in C, OpenMP and Python, with 10 delays each. None was worse than before beyond what the load explains. One, a delay of 25 ms, was often lost in the load in both builds. |

## Changed tests

- The test of work between polls now has a delay of 400 ms and asks for half of it. It had 40 ms and asked for three quarters. It no longer shows that a small delay is found.
- The test of a stack after all ranks' radiation asked for six right stacks. It now asks for a majority of those that there are, so one is enough. It also checks the common cause's stack, which is new.
- The store's tests that were expected failures are as strict as before, or stricter.

## Leads

- `Growth::usually_ns` is still a mean. If usual runs of unlike routines are sampled because they are slightly overdue, the wrong stack may return. Their largest share would be safe.
- A rank with no window that waits for something outside MPI, and polls with a backoff of 20 us or more, should still count as working.
- On a full disk the `run` file is written in place, so a `delete` should also mark a backup that is made of hard links.
- With its agents and collectors all killed, a job whose ranks live on reads `incomplete`, and `delete` gives status 3, in both builds.
- MPICH 5, Open MPI 5, Intel MPI and the standard ABI were not tried, nor were `verify --repair` as another user and the replaced preload.
