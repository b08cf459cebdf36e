# wait-for-many-sums-blames-the-waiter

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Two ranks wait for 300 `MPI_Iallreduce` at once, and rank 1 begins the last 600 ms late. Another communicator's next generation names a pause of rank 0, which sleeps while it waits. With 200 it names rank 1.

**Cause.** Past `kMostAwaited`, only the first collectives are asked about (`src/agent/timelines/lane_history.cpp`).

**Fix.** Past 256, a call's collectives become one wildcard for each group, and the exact keys go beside it, as messages' do.

**Cost.** Such a wait is surveyed by itself, and shares no survey with other walks.

**Test.** `AWaitForHundredsOfCollectivesIsForEachOfThem` in `tests/agent/lane_history_test.cpp`.
