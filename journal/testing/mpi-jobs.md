# A test of MPI jobs

A model read the MPI probe and the agent at b8ab7e0, and ran real jobs alone, under `lastin mpi` and under a bare preload. It asked two things: is a job
ever hung, killed or changed, and does a healthy run save every generation with its true last rank? The libraries were Open MPI 4.1 and MPICH 4.0,
on four cores of a loaded machine. The finds went to their fixers at once, and were not tried again after any fix.

## Finds

Each repeated, and passed with its trigger left out. The first four are regressions, which 1593be0 passes.

| What happens at b8ab7e0 | Cause |
| --- | --- |
| Under `MPI_THREAD_MULTIPLE`, `pthread_cancel` of a thread that sleeps and calls MPI hangs the rank for good. | The probe reads `schedstat` with `open` and `read`, which are cancellation points, while it holds its lock. |
| A program with a signal stack of 2,048 bytes dies at its first late op. | `SIGURG` is delivered on that stack, and an AVX-512 frame does not fit. |
| A handler with `SA_ONSTACK` that needs 3 MB dies, in a program that sets no signal stack. | It runs on the 1 MB that lastin lends, which has no guard page. |
| Under MPICH, a failing delete callback of `MPI_COMM_WORLD` fails the job alone. Under lastin it exits with 0. | lastin's callback comes last, and hides the result. |
| A job dies if it calls MPI from a minicoro coroutine. | The unwinder reads code at the dummy return address on top of the stack. |
| Inter-communicators of {0,1} with {2}, and {0,3} with {4}, stop the recording. | Their ids come from the sum of the two groups' hashes, and such sums collide often. |
| One rank's error handler throws from a refused collective. Later generations are paired off by one, and name wrong ranks. | The arrival is not taken back. |
| `MPI_Comm_create` returns `MPI_ERR_GROUP` on one rank, and a later duplicate saves nothing. | That class does not count as a refusal. |
| A handler takes 0.3 s over a refused collective, and that generation names the wrong rank. | The refused arrival has been reduced already. |
| A Python job hangs if one thread is in `dl_iterate_phdr` with a Python callback, as in threadpoolctl, while another calls MPI with the GIL. | The probe takes the loader's lock at a new call site. |
| 30,000 communicators with different names, made in a second, are mostly lost. | Each new barrier goes through all that still wait for a name. |
| Communicators from `MPI_Comm_accept` and `MPI_Comm_connect` within one job are not recorded, and nothing is said. | They are not followed. |
| A job is suspended for 11 s in `MPI_Finalize`, and then kills its healthy agent: 5 of 6 tries, two with lost records. | The 10 s limit counts the stop. |

A debugger showed the unwinder's fault, the wait for the loader's lock and the wait for the probe's own. A model of the hash predicted the colliding groups.
The other causes were read in the code.

## A random program under faults

The program makes nine kinds of communicator, logs each entry, and marks no steps. It ran 66 times, 33 with each library, with 4 or 6 ranks on one host,
over UDP, or on three host names. The faults were none, a stopped agent, a stopped rank, a killed rank, SIGTERM, a killed agent and a cut.

| | |
| --- | --- |
| Saved generations | 80,050 |
| Dropped | 671, all after an agent was killed |
| Hung jobs | None |
| Last ranks that led by 0.5 ms | 49,595, of which one differed from the log |
| Causes of injected delays | 1,798, all right |
| Runs that the checker failed | Three: that last rank, and two that ended before any generation, whose empty `world` it does not expect |

The rank that differed was 843 us behind in the log, which is stamped before the call, so it probably lost its core in between. Two more runs of that seed passed.
Some pauses and cuts came as their short jobs ended.

## What else held

| Tried | Result |
| --- | --- |
| A second random program: derived communicators and inter-communicators, late names, persistent and non-blocking collectives, marks and stalls | Of 74 runs, 70 had the right counts, with 51,496 generations and 10,062 right last ranks. Two met the collision above, and two hung under MPICH alone too. |
| mpi4py on Python 3.11 to 3.14, the newer ones with conda-forge's MPI libraries: generators, coroutines, greenlets, threads, forks and destructors. Embedded Python, restarted 100 times. | The right counts |
| Fortran with `mpif.h`, `mpi` and `mpi_f08`, with floating-point traps | The right counts |
| 100 threads at once and 3,000 in turn, 20,000 live communicators, 100,000 open barriers, five million empty allreduces | All saved |
| Several `mpirun`s at once or nested, Open MPI's lists of variables, closed standard files, interval timers, `mlockall`, `MPI_Finalize` in a library's destructor, callbacks of 7 s | As alone |
| Ten signals to all ranks and helpers, and a stop of the whole job for longer than the node timeout, also under a bare preload | All 300 generations saved in each of 12 runs, four of them without a fault |

## Leads

- In one run an agent was killed at the start, and the store listed no barrier at all. Three more tries read `incomplete`.
- Under MPICH with `ulimit -s` of 128 KB or less, a job that runs alone overflows its stack in a call that lastin makes in `MPI_Init`.
- A rank maps 95 MB more, which counts against `ulimit -v`.
- A `vfork` child that calls `exit` ends its parent's recording, and the run reads `failed`. Such a call is undefined.
- Names of communicators made from groups hold 32 bits of a weak hash. Thousands of live ones with different tags may collide.
- Not tried: spawning, Boost.Context, Argobots, ULFM, more than six ranks, and a bare preload with collectors down.
