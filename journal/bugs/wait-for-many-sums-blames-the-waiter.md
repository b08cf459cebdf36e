# wait-for-many-sums-blames-the-waiter

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Two ranks wait for 300 `MPI_Iallreduce` at once, and rank 1 begins the last 600 ms late. Another communicator's next generation names a pause of rank 0, which sleeps while it waits. With 200 it names rank 1.

**Cause.** Past `kMostAwaited`, only the first collectives are asked about (`src/agent/timelines/lane_history.cpp`).

**Test.** `test_a_wait_for_300_collectives_leads_to_the_late_rank` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
