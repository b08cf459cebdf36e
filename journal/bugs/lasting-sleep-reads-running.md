# lasting-sleep-reads-running

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one rank blocks for 25 ms, in an op that usually computes for 20 ms, in twenty steps in a row, as while a file system is slow.
From the third step on, `why` says "For most of the delay, rank 1 was running", for which the manual says to look for more work. The delay was all sleep. In every fifth step, the same delays read `blocked`, with their stack.
Repeated 3 of 3, with 18 of 20 steps wrong each time.

**Cause,** as read from the code of that commit: src/agent/stacks/activity.cpp:78-93 takes the least sleep of the last three kept runs, up to the op's whole typical time, for its usual sleep, though the typical time that the excess is counted from holds none.

**Fix.** The usual sleep is that of earlier runs that took the typical time, or else the peers'. See [what-a-cause-describes](../what-a-cause-describes.md).

**Cost.** None that was measured.

**Test.** `GeneratedStates.AreThoseOfTheTimeThatAStepIsCharged` in `tests/agent/activity_test.cpp`.
