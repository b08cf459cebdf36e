# A node that returned early hung the run

Fixed. Found by a model testing 535f446.

**How it showed.** One node did `return 7` in mid-run. It waited in `~Runtime` for the others, and they for its arrival.

**Cause.** Nothing told those that wait that a node would never arrive again.

**Fix.** A node that is finishing, and none of whose ops can ever run, says so after a second, with the first generation that it lacks at each barrier. A thread whose event depends on that, or on a message from it, fails the run. The destructor now also counts as finishing when a standstill is looked for.

**Thought through, and not built.** Failing any run that stands still while some node is finishing. That would kill a healthy one in which a thread that lastin cannot see is only late.

**Cost.** One more kind of message, so all nodes of a run need the same version. No thread may add work after `finish()`. A program that polls, or waits by its own means, is not failed. Nor is one whose leaving node has an op that a running node could still start.

**Test.** `tests/sim/departure_test.cpp`, and `test_a_node_that_returns_early_fails_the_run_with_its_status` in `tests/e2e/test_node_faults.py`.
