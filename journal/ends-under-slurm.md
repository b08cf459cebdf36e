# Saving the end of a job that Slurm kills

## The problem

Slurm kills all that a step has started on a node once its last task there has ended, and so the agent and the collector. A time limit, `scancel` and a crash
all end the tasks at once. The last 0.4 s was lost, the run read `incomplete`, and no rank was named. Only the task's own process can keep the step.

## Options

Only the last was built. The others were weighed by reading, but for one trial.

| Way | Why not, or what it costs |
| --- | --- |
| The task forks, and stays as the parent of the program | It would outlast SIGKILL too. But Slurm sends a signal either to the tasks or to all processes, by its settings, so the parent cannot know whether to pass one on, and a checkpoint's signal would come twice or never. |
| The keeper traces a sleeping thread of the rank, which then cannot be reaped | No debugger could attach to a rank that hangs. |
| Agents in a step of their own | It shifts the job's step numbers, shows in the accounts, and needs `--overlap`. |
| Timelines in files, for `recover` | A node's disk is wiped or out of reach after the job, and ranks cannot write to a shared one at every call. |
| Timelines mapped from a file in the store, which the kernel writes back | Tried with one ring of 1 MB on a local ext4, synced every 40 ms. A write took 94 ns in place of 32, but in 6 s the writer faulted into the file system 2,370 times and slept there 3 times. So a store that hangs would hang the ranks. |
| A handler in place of a signal's default action | Chosen, inside a step only. It does nothing for SIGKILL, or if the task is a script or a launcher's proxy that dies first. |

## How it works

- The handler halts the other threads, closes its half of the agent's socket, which the agent takes for its death, and waits. Then it queues the same signal again, with its cause, and returns into it.
  The probe stands in for `sigaction` and `signal`, so the program reads and sets the default action as ever. Open MPI's handler, which sets it and raises the signal again, ends up there too.
- A crash waits 0.5 s, like `exit()`, since the rest of the job waits for its status. SIGTERM waits 3 s, which is enough to give up a host that was lost.
- Once an agent hears of an early end, its writer sends at every beat for 2 s, and not every 400 ms.
- Closing the logs needs all agents, or 6 s. So rank 0's agent keeps the sentence about the first ends in the job's folder, and the launcher adds it to its note.
  The first version wrote only the sentence. A rank that is killed together with its agent then left another to be named, so agents now confirm that they have heard, and the sentence lists those that have not.

## What it costs

A rank in a step dies up to 0.5 s later of a crash, and 3 s later of SIGTERM, and another rank that fails meanwhile can give the job its status. `/proc/PID/status` shows the signals as caught.
A sleep that only a deadly signal ends, as in a hung NFS mount, now lasts until Slurm's SIGKILL.
