# Agents that are killed as the ranks exit lose the last records

Open. Found by the model that fixed [exit-loses-log-and-status](exit-loses-log-and-status.md), which brought it to `exit()`. A crash has always had it.

**How it shows.** Two ranks made 500 steps of 1 ms and called `exit()`. Their agents were killed after the last had gone, as Slurm does at a step's end. Real Slurm was not tried.

| Killed after | Saved, in three jobs |
| --- | --- |
| 0 ms | 258, 273, 275 |
| 10 ms | 210, 500, 500 |
| 30, 100 or 300 ms | 500 in all |

**Cause.** What an agent has not handed to the collectors dies with it. A step lasts only while one of its tasks does, and a launcher sees a rank's status only once that has ended. So the rank cannot both end on time and keep the step.

**Thought through, and not built.** Flushing and then waiting leaves the other threads running on destroyed objects. Ending them, by `exec` of a program that waits and exits with the same status, closes the rank's link to the launcher, which may then kill it and change the status.

**Test.** `test_agents_that_are_killed_as_the_last_rank_exits_lose_no_generation` in `tests/e2e/known/test_probe.py`.
