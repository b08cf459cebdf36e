# A node that dies after profiling has ended is not named

Fixed. Found by a model testing 1593be0.

**How it showed.** Node 1 gave `lastin_close` a reason, and the program went on. Node 2 then died of SIGSEGV. The
launcher exited with 139, and its only line blamed node 1.

**Cause,** as read in the code. `ExitNotifier::exited` takes a node that had heard of a failure for its victim, however
it ends.

**Fix.** A node that knew of a failure is named if it is killed, unless by SIGABRT or SIGPIPE, which that failure can
cause. The status is that of the first failure. At first it was that of whichever named node exited first, which the test
caught under TSan.

**Test.** `test_a_node_that_is_killed_after_it_has_heard_of_a_failure_is_named` in `tests/e2e/test_signals.py`.
