# kill-turns-hang-into-deadlock

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: an mpi4py job that exits cleanly on SIGTERM hangs because one rank waits for a file. It gets SIGTERM and, some seconds later, SIGKILL, as at Slurm's time limit. Only the culprit can run its handler, and it ends up in `MPI_Finalize`.
The saved answer, "held up by rank 1" with its stack, is replaced by "ranks 0-2 waiting for each other", dated from the start of the real hang. By hand, with a C handler that finalizes on all ranks, Open MPI's run read `ended` with no hang at all.
Repeated 3 of 3.

**Cause,** as read from the code of that commit: `MPI_Finalize` writes no entry, so src/agent/missing/rank_waits.cpp:236 reports it as the same standstill, and each piece of the stall log replaces the one before (src/query/live/hang.cpp, `last_stall`). For the C form, src/agent/agent.cpp:177 withdraws the hang.

**Fix.** While no rank of a saved hang has made a call, neither a death nor its holders' going into `MPI_Finalize` replaces it (`src/agent/missing/saved_stall.cpp`).

**Left.** A handler whose calls of MPI succeed has gone on, as far as calls can tell.

**Test.** `StaysAsItWasWhileGeneratedJobsAreKilledRankByRank` in `tests/query/hang_test.cpp`, and `test_a_handler_that_finalizes_replaces_no_hang` in `tests/e2e/test_mpi_hangs.py`.
