# alternating-steps-hide-delays

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: sea ice runs in each second step, so steps take 7 and 22 ms in turn. In some of the short ones, rank 2 sleeps for 10 ms.
From the second or third such delay on, `why` says "17.2 ms, about as long as usual. Nothing in it took unusually long", and `top --rank 2` omits the step. The generation of `world` has the cause.
It showed in 4 of 4 runs, in 12 of 13 steps. The control has ice in each fourth step.

**Cause,** as read from the code of that commit: the lower median of 32 short and 32 long steps is the longest short one, which is the previous delay (src/steps/usual_step.cpp:108). A step within 2% of that has no causes (src/steps/step_judge.cpp:340).

**Fix.** Steps that take turns are each held against their own kind. See [../kinds-of-step.md](../kinds-of-step.md).

**Cost.** Work that comes in every second step is no longer a cause of those steps.

**Test.** `StepsThatAlternateAreEachHeldAgainstTheirOwnKind` in `tests/agent/step_shapes_test.cpp`.
