# slurm-time-limit-loses-the-end

Open. Found by a model testing 535f446.

**How it showed.** The manual's job script met its time limit, or `scancel`, under Slurm with `proctrack/cgroup`. The last 25 to 70 generations stayed `pending`, there was no summary, and the run read `incomplete` in place of `failed`.
After a node's loss, no note named the host. With `exec lastin mpi` the run read `failed`, but the generations were lost all the same.

**Cause.** SIGTERM ends the script's shell and the ranks at once. Slurm then kills both cgroups without waiting for `KillWait`: all of lastin's processes were gone within 0.3 s.
The launcher leaves its note only after `srun` has ended (`src/job/launch/job.cpp`), and nothing keeps a task alive while its agent saves the rest.

**Mended in part.** A rank in a step now waits for its agent before it dies of SIGTERM ([how](../ends-under-slurm.md)). That mends `srun ./model`: the agents close the logs, so the run reads `failed` with no note.
`test_an_early_end_in_a_slurm_step_is_saved_and_named` in `tests/e2e/test_batch_ends.py` holds it.

**Left.** Where Slurm's task is not the rank, but a wrapper script, a launcher's proxy or the job's script with `mpirun` in it, its death ends the agents. No process of lastin's is that task, or can delay it.
The same holds for a rank that handles SIGTERM and works on until SIGKILL.

**Test.** `test_a_job_that_ends_with_its_script_at_sigterm_reads_failed` in `tests/e2e/known/test_agent_faults.py`. A process namespace stands in for the cgroup. It checks only the run's state.

**A regression.** A model that tested the fix found that a sanitizer's `sigaction` showed the program lastin's handler, so that it set none of its own and died. Such a process gets no handler, and so can still lose its last records.
