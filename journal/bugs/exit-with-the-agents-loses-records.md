# Agents that are killed as the ranks exit lose the last records

Open. Found by the model that fixed [exit-loses-log-and-status](exit-loses-log-and-status.md), which brought it to `exit()`. A crash has always had it.

**How it shows.** Two ranks made 500 steps of 1 ms and called `exit()`. Their agents were killed after the last had gone, as a batch system may do.

| Killed after | Saved, in three jobs |
| --- | --- |
| 0 ms | 258, 273, 275 |
| 10 ms | 210, 500, 500 |
| 30, 100 or 300 ms | 500 in all |

**Cause.** What an agent has not handed to the collectors dies with it. A step lasts only while one of its tasks does, and a launcher sees a rank's status only once that has ended. So the rank cannot both end on time and keep the step.

**So one of the two is given up.** Inside a Slurm step, which is known to kill the agents, the rank waits. A rank that fails in that half second can then give the job its status. Elsewhere it does not wait.

**Thought through, and not built.** Ending the other threads by `exec` of a program that waits and exits with the same status. That closes the rank's link to the launcher, which may then kill it and change the status.

**Why both cannot hold.** If every process is killed as the rank ends, only files are left. The rank's last generation is in none unless it was written after the rank entered it and before it ended.
That is a wait at the end, or else a write to a shared file system in every collective, since the rank does not know which is its last.

**An attempt that failed: `exit()` waits everywhere.** A model built it. The job's status was then 9, another rank's, in place of 3, which fails `test_an_exit_is_not_held_up_and_loses_no_generation`.
Agents that were held until the rank had gone still lost the last generation, since no wait of a fixed length outlasts them. The change was undone.

**Made shorter.** Writers now [send at every beat](../ends-under-slurm.md) once a rank has ended early, also while other ranks live.

**Tests.** `test_agents_that_are_killed_as_the_last_rank_exits_lose_no_generation` and `test_an_exit_in_a_slurm_step_is_not_held_up` in `tests/e2e/known/test_probe.py`.
