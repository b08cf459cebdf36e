# Profiling StarPU-MPI, a task runtime that we did not write

Models measured everything here, the prototype included, on virtual machines.

## The problem

lastin knew no task runtime but its own. On a StarPU-MPI program it named 0 of 48 delays, and blamed addresses in StarPU's MPI thread.

StarPU was chosen since it is a distributed task graph that MPI starts and that CI can install: Debian has 1.3.10. conda-forge has no StarPU, Legion, Charm++ or PaRSEC, and its HPX does not use MPI.
Dask and PyTorch need a start without MPI. The tool interface of StarPU 1.4 has no event for readiness or for MPI, so it is not used.

## The design

**No graph is kept.** Whatever a task needs last is supplied by some thread, which then makes it ready. The adapter notes that thread's lane and time, and the worker writes it before the task, in one entry of 16 bytes.

**A transfer is a message**, posted by the thread that makes it ready, with a hash of its tag and count. The usual survey finds the other end. The walk asks the other host and does not tour, since a tour's window begins with the call, and a transfer's other end may have posted long before.

**A queued task has two pasts.** The walk follows the worker, unless the wait was under three quarters of a task. In the prototype, following only the worker named 0 of 12 delays two ranks away, and this rule 6 of 6. A late task on another worker is charged its share of the queue.

**The adapter needs no headers.** It stands in for StarPU's functions, and puts hooks before each task's own. It finds their offsets by having StarPU build a task with known values. It is about 420 lines, and the core that it calls 700. No second adapter exists, so that boundary is unproved.

**More lanes.** A lane is 1.4 MB of address space, so 320 for all would be 450 MB a rank. The further ones follow the segment in its file, only if StarPU is loaded, and the agent goes by the file's sealed size.

**A link's kind** comes from one function of its name, for stores of all versions. A stored field would have gone into five codecs, and users need the word in the name anyway: `task` and `runtime:` then show in every command, the viewer and the exports.

**A step that ends by acquiring a value.** The prototype named 0 of 112 delays there. Counting acquisitions fails where only rank 0 acquires. So a generation is a call of `starpu_mpi_get_data_on_all_nodes_detached` for a small value, which all ranks make, and a rank that does not acquire it arrives at its next one.
A program that sends its value in any other way has no steps unless it marks them. The last rank is the last to get the value, and seldom the one that is the cause.

**A stalled MPI thread** polls all the time while a transfer is ready, so a gap of 0.5 ms between two of its MPI calls is an absence. It writes that down, and posts its open sends again, which leads the receiver's walk to it.
Posting all again split other ranks' waits in two, so only those are that were mostly open in absences. The entries first counted as progress, and on a busy machine a hung job never stood still.

**Seldom tasks** were named in 17 of 42 trials by the prototype. A generation of tasks varies too much for one more to stand out, and the search for seldom work took the usual tasks' time off it, since all tasks end at one site. Now a task that runs in under one generation in eight is judged as if it had no usual time.

**With 256 workers tasks had no usual time**, since a baseline waited for each worker's second run.

## Counts

`python3 -m bench.mpi.starpu --steps 850 --unit-us 5000`, once in each mode: StarPU 1.3, three ranks with sleeping tasks on two cores, which other work shared. Delays were 30 ms, each beside a decoy of 45 ms with slack. `allreduce` had an agent for each rank.

| Delay | Named first |
| --- | --- |
| A task on the last rank | 59 of 59 |
| One message away | 58 of 60 |
| Two messages away | 57 of 59 |
| All workers busy | 60 of 60 |
| A seldom task | 58 of 60 |
| A stalled MPI thread | 60 of 60 |
| The submitting thread | 44 of 45 |
| All ranks | 60 of 60 |

No decoy was blamed. One of the two misses of a seldom task was a wrong answer, which named the right rank's MPI thread. The site of all tasks was why, which is mended.
In the other misses a longer wait came first, mostly a transfer of unknown cause. The guess is that the program's dozing in `MPI_Test` holds a lock of StarPU's, for which a worker queues before it can hand a send over.

Since these counts, a trial is void too if its whole step lost twice the delay: starved at idle priority, MPI threads lost up to 840 ms that the witness did not see.

A later sweep of two modes shared its two cores with up to four other jobs from its middle on. It named 81 of 106 and 83 of 101, since the usual step grew by more than a delay, and had no wrong answer.

| Other runs, once each, with the trials of decoys | Found |
| --- | --- |
| Three hosts as network namespaces, `acquire` | 26 of 27. The miss showed a late task being taken to join an idle thread's call, which is mended. |
| Each of three agents killed in turn, `iteration` | All 310 generations saved, and 39 of 40. In the miss, an MPI thread that seems to have waited in `MPI_Wait` counted as absent, which it no longer does. |
| StarPU 1.4 on Open MPI, and on MPICH, `iteration` | 15 of 16, and 16 of 16 |
| 256 workers in each of two ranks, 1.4, at idle priority | 15 of 18, and 10 of 18 at a load of 300. Chains went over lanes up to 188. |
| examples/starpu/heat.c, which was not tuned to | 10 of 10 |
| Debian's `mpi_cholesky_distributed`, with one BLAS call 300 ms late | 3 of 4 in `world`, and 4 of 4 by iteration |
| 150 of StarPU's tests and examples, 126 of them on 1.4 | 132 passed, and 14 skipped or failed as they do alone. 4 timed out alone. |

With 1.4 on MPICH, the ring hung in `barrier` mode in one of two runs alone, with one rank in MPI and another waiting for its message. It also stood still in three of six under lastin, where no stacks were caught. So that the cause is the same is a guess.

## Cost

`python3 -m bench.mpi.starpu_cost`, on an idle machine of 32 cores, in six pairs for each row. Threads were not bound.

| | Alone | lastin adds: median, and range |
| --- | --- | --- |
| CPU time of an empty task (12 pairs) | 1.8 us | 0.10 us, -0.02 to 0.29 |
| The stencil's mean step, 8 spinning threads on 16 cores | 4.5 ms | 3.2%, 0.1 to 4.1 |
| The same on 8 cores | 4.6 ms | 17%, 15 to 28 |
| Its median step on 8 cores | 4.3 ms | 3.7%, 1.3 to 6.7 |

A task first cost 0.4 to 1 us on a busy machine. Keeping its record in blocks, in place of `malloc` on one thread and `free` on another, took most of that away.

**The stencil misses its 2%.** On 16 cores the median step grows by about 100 us: 35 from the start of submission to the first task, 8 in a transfer, 6 between two tasks, and 45 around the barrier.
By `strace`, a thread that ends a long stretch reads its CPU clock and its switches and sets its alarm, and one that has slept also opens `schedstat`. In a task graph that happens at each hop of the path, where an MPI rank does it once or twice in a step.
Leaving out `schedstat` after a prompt wake-up was not built: a task that sleeps and then queues for a core would be blamed for that.
On full cores the mean is far above the median, so some steps lose whole time slices. The guess is that any thread of lastin's that wakes makes the kernel put two spinning threads on one core. That is not traced, and bound threads were not tried.

## Traps

- StarPU calls `MPI_Init` on its own thread, which must not get lane 0.
- `starpu_mpi_wait_for_all` is a barrier in 1.3 and not in 1.4. `starpu_mpi_barrier` waits for tasks only in 1.3.
- 1.4 hides its internal symbols, and 1.3 has no epilogue. Setting `callback_func` would hide the codelet's own callback.
- Sends of the same data share one hidden task.
- Debian's StarPU has four CPU workers at most, whatever is asked for ([the bug that this hid](bugs/agent-lacks-further-lanes.md)).
- StarPU binds its threads and idle ones spin, so tests unbind them and doze in a hook.
