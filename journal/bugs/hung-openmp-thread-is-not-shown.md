# hung-openmp-thread-is-not-shown

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An OpenMP thread of one rank waits for ever. The right rank holds the job up, but reads "blocked in main", with no word of the thread's function.

**Cause.** A hang gives the stack of one thread that calls MPI (`src/agent/missing/rank_waits.cpp`).

**Fix.** Where the rank's thread waits for its team, the hang takes the latest sample of a worker that does not. A worker that sleeps on a lock looks like an idle one, and is still not sampled.

**Test.** `test_an_openmp_thread_that_hangs_has_its_function` in `tests/e2e/test_mpi_hangs.py`.
