# finalize-on-sigterm-erases-hang

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a hung job gets SIGTERM, and its handler calls `MPI_Finalize` and exits. The standard does not allow that in a handler, but programs do it.
The run reads `failed`, and the hang that `status` had shown for seconds is gone, though no rank made any other call.
It showed in every run (3 of 3, and on three hosts). `control` has no handler.

**Cause,** as read from the code of that commit: ranks that finalize have not "ended early", so src/agent/agent.cpp:176-177 calls `withdraw()`, which saves that the job went on (src/agent/missing/stall_watch.cpp:145).

**Fix.** The end of the ranks no longer withdraws a hang by itself. The agents take a last look, and the hang stays if a rank that it shows inside another call has never left that (`src/agent/missing/saved_stall.cpp`).

**Wrong guess.** Counting such a rank as an early end would also make the run read `failed`. But a rank that leaves an error handler by `longjmp` looks the same, and its job may be well.

**Test.** `test_a_handler_that_finalizes_replaces_no_hang` in `tests/e2e/test_mpi_hangs.py`.
