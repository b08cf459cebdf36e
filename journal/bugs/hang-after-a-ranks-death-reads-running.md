# hang-after-a-ranks-death-reads-running

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: under `srun` with Slurm's defaults, one rank is killed (as for want of memory) or calls `exit(1)`. The others then wait for it until the job's time is up.
`status` says "running" all that time, `runs` says `open`, `watch` prints nothing, and the dead rank is named nowhere, though the agent knows of its end. `mpirun --enable-recovery` is alike.
It showed in every run (3 of 3). It needs root, and Debian's slurmctld, slurmd and munge. `control` makes that rank loop for ever in place of dying.

**Cause,** as read from the code of that commit: src/agent/agent.cpp:176 calls `keep_last()` at the first early end, which switches the stall watch off for good (src/agent/missing/stall_watch.cpp:55, 142), and the end is told only once all ranks are gone.

**Test.** `test_a_job_that_waits_for_a_dead_rank_is_held_up_by_it` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
