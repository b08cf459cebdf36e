# three-stages-make-dynamics-a-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps of 4 ms of dynamics, three Runge-Kutta stages with a sum each, and a last sum. All 400 steps are alike, and so are the ranks.
`top --by op` calls the dynamics "always slow", at a cost of 35% of the run. With shorter stages they read "and others (seldom run)", in `profile` too.
It showed in 3 of 3 runs. The control has a sum before the stages.

**Cause,** as read from the code of that commit: the first stage's generation holds the dynamics, and `learn_lead_in` gives it a usual path of its own only for short or uneven turns (src/agent/walk/path_account.cpp:32-34). So what each step runs is charged as seldom run.

**Fix.** Without marks, a long generation that comes once in up to four of its place is the start of a step's stages, as it is for the guess of steps.

**Tried, and left.** With more stages of over 0.5 ms and no marks, the dynamics cannot be told from output, and still read as seldom work.

**Cost.** None that was measured.

**Test.** `BeforeAFewStagesAreNoSeldomWork` in `tests/agent/healthy_ops_test.cpp`.
