# finalize-on-sigterm-erases-hang

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a hung job gets SIGTERM, and its handler calls `MPI_Finalize` and exits. The standard does not allow that in a handler, but programs do it.
The run reads `failed`, and the hang that `status` had shown for seconds is gone, though no rank made any other call.
It showed in every run (3 of 3, and on three hosts). `control` has no handler.

**Cause,** as read from the code of that commit: ranks that finalize have not "ended early", so src/agent/agent.cpp:176-177 calls `withdraw()`, which saves that the job went on (src/agent/missing/stall_watch.cpp:145).

**Test.** `test_a_handler_that_finalizes_erases_no_hang` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
