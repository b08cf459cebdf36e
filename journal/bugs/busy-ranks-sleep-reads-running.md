# busy-ranks-sleep-reads-running

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a rank that always has more work, 30 ms for 10, sleeps for 15 ms in some steps, as on a slow disk.
The step's cause has the right rank and 15 ms, but is "running", and in half of the steps "in sea_ice", its healthy routine, with no warning.
It showed in 3 of 3 runs, in 8 of 8 steps. In the control all ranks have 30 ms.

**Cause,** as read from the code of that commit: the state and stack are those of the generation's whole excess over the peers, 35 ms (src/agent/stacks/activity.cpp:154). The step takes the usual 20 ms off, and keeps them (src/steps/step_judge.cpp:352-353).

**Fix.** Where a rank needs much of its excess in every run, the link describes the rest, and a step that takes the usual part off takes that description. See [what-a-cause-describes](../what-a-cause-describes.md).

**Cost.** A long cause reads its thread's last 64 runs of the op.

**Test.** `GeneratedStates.AreThoseOfTheTimeThatAStepIsCharged` in `tests/agent/activity_test.cpp`.
