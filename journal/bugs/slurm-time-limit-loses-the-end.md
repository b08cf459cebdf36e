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

**An attempt that failed: the wrapper's shell waits.** A model built it. The preloaded library is in that shell too. In `sh`, `dash` or `bash` with the process id `SLURM_TASK_PID`, a handler took the place of SIGTERM's default action, and waited up to 3 s for the shell's children.
It needed a stand-in for `sigaction`, since `dash` sets the default as it starts. With a process namespace for the cgroup, and SIGTERM for shell and rank, all 40 generations were saved. Under Slurm 22.05 with `proctrack/cgroup` it gained nothing:

| Two nodes, a wrapper without `exec`, four `scancel`s and two time limits | Generations lost at the end | From `scancel` to the job's end |
| --- | --- | --- |
| Without the handler | 106 to 315 | 3.8 s |
| With it | 153 to 707 | 7.5 s |
| No wrapper, one `scancel` | 0 | Not measured |

The wrong guess was that the rank gets SIGTERM too. That Slurm signals only the tasks. So the rank worked on for 3 s, and then died of SIGKILL together with its agent. The change was undone.
The shell would have to end the rank. By SIGTERM, that starts a checkpoint that the job would not have begun alone, and that SIGKILL can cut in half. By SIGKILL, it cuts one short wherever Slurm does signal the rank, and lets orphans live. Neither was built.
A job's own script has no library of lastin's in it at all.

**Test.** `test_a_job_that_ends_with_its_script_at_sigterm_reads_failed` in `tests/e2e/known/test_agent_faults.py`. A process namespace stands in for the cgroup. It checks only the run's state.

**A regression.** A model that tested the fix found that a sanitizer's `sigaction` showed the program lastin's handler, so that it set none of its own and died. Such a process gets no handler, and so can still lose its last records.
