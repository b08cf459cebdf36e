# slurm-crash-names-no-rank

Open. Found by a model testing 535f446.

**How it showed.** Under Slurm with `proctrack/cgroup`, one rank of three got SIGSEGV or SIGKILL, or called `MPI_Abort` or `exit`. The run's only note was "srun exited with status 143", or the like, and no command named the rank.
After a signal, up to 63 generations that all ranks had entered stayed `pending`. Hydra inside Slurm did the same. Open MPI's `mpirun` named the rank, and so did `srun` with a wrapper that outlived it.

**Cause.** Slurm kills a step's cgroup as soon as the node's last task has ended, and with it the agent. Early ends are stored only by `Agent::close_logs` (`src/agent/agent.cpp`), once all ranks have ended, so what the first agent has heard dies with it.
Only `exit` and `MPI_Abort` wait half a second, and only on their own rank.

**Mended in part.** A rank in a step now waits before it dies of a signal, and the launcher's note says who ended first ([how](../ends-under-slurm.md)).
`test_an_early_end_in_a_slurm_step_is_saved_and_named` in `tests/e2e/test_batch_ends.py` holds it.

**Left.** Nothing can delay SIGKILL. If that ends a node's last task, and Slurm kills the agent before it has run, the note says only that no word came of that node's ranks, and the last half second may be lost.
A job that preloads by hand has no launcher's note.

**How often.** A model killed one rank of a job on two nodes, under Slurm 22.05 with `proctrack/cgroup`. The right rank was named in all seven jobs, once with [a needless doubt](successor-forgets-who-was-heard.md).
With one rank on a node, 4 to 386 generations were lost in four jobs. With two, none was lost in three.

**Why the rest cannot be mended from within the step.** The model ran two jobs in which the second host's agent got no turn before its step was killed. In one, rank 1 died first. In the other, rank 0 got SIGTERM 50 ms before that.
In both, the first agent sees the other fall silent, and then its own rank end, and the two notes were the same. A rule that named the silent host's rank would be wrong in the second.
The killed rank runs no more code, so only a process that outlasts it as Slurm's task could save its host's last records. [The ways to have one](../ends-under-slurm.md) change the job's signals or its steps.

**Test.** `test_a_rank_that_is_killed_is_named_though_its_helpers_end_with_it` in `tests/e2e/known/test_agent_faults.py`. A process namespace stands in for the cgroup.
