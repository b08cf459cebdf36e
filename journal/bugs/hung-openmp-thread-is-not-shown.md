# hung-openmp-thread-is-not-shown

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An OpenMP thread of one rank waits for ever. The right rank holds the job up, but reads "blocked in main", with no word of the thread's function.

**Cause.** A hang gives the stack of one thread that calls MPI (`src/agent/missing/rank_waits.cpp`).

**Test.** `test_an_openmp_thread_that_hangs_has_its_function` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
