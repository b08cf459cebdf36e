# A node that dies after profiling has ended is not named

Open. Found by a model testing 1593be0.

**How it showed.** Node 1 gave `lastin_close` a reason, and the program went on. Node 2 then died of SIGSEGV. The
launcher exited with 139, and its only line blamed node 1.

**Cause,** as read in the code. `ExitNotifier::exited` takes a node that had heard of a failure for its victim, however
it ends.

**Test.** `test_a_node_that_dies_after_profiling_has_ended_is_named` in `tests/e2e/known/test_c_api_and_launch.py`.
