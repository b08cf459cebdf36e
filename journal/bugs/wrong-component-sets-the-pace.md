# wrong-component-sets-the-pace

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: two components take turns: two ocean steps with 9 ms in all, and six steps of air with 12 ms.
lastin says "ocean sets the pace", with up to 900 ms for it and 700 for air. Runs without their work gain 900 and 1,200. The ocean's `waits_for` has 700 ms of its 1,200.
It showed in 3 of 3 runs, and 5 of 13 random jobs in sequence had a gain over a fifth too low. In the control the ocean takes one step in a turn.

**Cause,** as read from the code of that commit: in every second ocean generation, the air's regular work becomes a cause of kind `unknown` (src/agent/walk/seldom_work.cpp:283-290). src/query/coupling.cpp:52, 66 counts part of that as the ocean's own time in calls.

**Test.** `test_of_components_in_turns_the_one_with_more_work_sets_the_pace` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
