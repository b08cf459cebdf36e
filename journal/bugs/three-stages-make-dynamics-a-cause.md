# three-stages-make-dynamics-a-cause

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps of 4 ms of dynamics, three Runge-Kutta stages with a sum each, and a last sum. All 400 steps are alike, and so are the ranks.
`top --by op` calls the dynamics "always slow", at a cost of 35% of the run. With shorter stages they read "and others (seldom run)", in `profile` too.
It showed in 3 of 3 runs. The control has a sum before the stages.

**Cause,** as read from the code of that commit: the first stage's generation holds the dynamics, and `learn_lead_in` gives it a usual path of its own only for short or uneven turns (src/agent/walk/path_account.cpp:32-34). So what each step runs is charged as seldom run.

**Test.** `test_dynamics_before_three_stages_have_no_excess` in `tests/e2e/known/test_ops.py`, which is expected to fail.
