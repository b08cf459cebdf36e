# hang-after-a-ranks-death-reads-running

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: under `srun` with Slurm's defaults, one rank is killed (as for want of memory) or calls `exit(1)`. The others then wait for it until the job's time is up.
`status` says "running" all that time, `runs` says `open`, `watch` prints nothing, and the dead rank is named nowhere, though the agent knows of its end. `mpirun --enable-recovery` is alike.
It showed in every run (3 of 3). It needs root, and Debian's slurmctld, slurmd and munge. `control` makes that rank loop for ever in place of dying.

**Cause,** as read from the code of that commit: src/agent/agent.cpp:176 calls `keep_last()` at the first early end, which switches the stall watch off for good (src/agent/missing/stall_watch.cpp:55, 142), and the end is told only once all ranks are gone.

**Fix.** The watch goes on while any rank lives. A rank that ended without `MPI_Finalize` has the place `dead`, and waits for nobody. See [hangs.md](../hangs.md#deaths-kills-and-regions).

**Cost.** The stall log has a new kind of place, which older readers refuse. Such a hang is told after 1.7 s, since the watch first lets a launcher end the job.

**Regression.** A model that tested the fix found a hang kept for a program that never calls `MPI_Finalize`, whose last rank wrote output for 13 s. Where ranks have ended, only a stall in which some rank waits is saved now: `IsNotTheOutputOfTheLastRankAfterTheOthersHaveExited`.

Of 1,000 generated jobs, 11 then still missed the dead rank. Its waiters had been reported first, and its own report passed for a kill of that hang. Only the death of a rank that the saved hang shows alive counts so now.

**Left.** If all ranks of one host are dead, the recording ends, and the run reads `failed` with the first of them: recording-ends-while-survivors-work.

**Test.** `BehindADeadRankIsNamedWithinTwoSecondsAndGoesOnInGeneratedJobs` in `tests/query/hang_test.cpp`, and `test_a_dead_rank_holds_up_those_that_wait_for_it` in `tests/e2e/test_mpi_hangs.py`.
