# pause-at-the-start-has-no-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: node 2 has called `start()`, and is paused while node 0 is still reading its input. It is back 1.4 s after the start, so step 0 takes 1.4 s for 10 ms. Its `cause` is null, and `top` charges nobody. A cut at that time should do the same (not tried).
Repeated 3 of 3 times. The control, where the same pause comes while the nodes wait at a first barrier, names node 2.

**Cause,** as read from the code of that commit: `Lifecycle::begin` (src/job/lifecycle.cpp:66) dates a node's start by when it read the message, not by its receive stamp, and the start event carries no transit or hold (src/probe/tasks/scheduler.cpp:68). So that wait is on no chain.

**Fix.** The word of the start carries the stalls of 5 ms or more that it met, as a trigger does, and the start's event has them (`src/inband/run_start.cpp`). A node that hears late dates the run's start back by as much.

**Cost.** About 10 bytes in that message.

**Test.** `ThatHearsOfTheStartLateIsTheFirstStepsCause` in `tests/sim/waits_test.cpp`.
