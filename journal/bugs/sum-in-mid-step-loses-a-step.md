# sum-in-mid-step-loses-a-step

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps whose only sum comes after 3 of their 10 ms, and no collective after the loop.
lastin counts 119 steps for 120, with no doubt, and a delay before the sum of step 60 is in step 59. Of 92 random unmarked models, 5 lost one step with no doubt.
It showed in 3 of 3 runs. The control has the sum at the step's end.

**Cause,** as read from the code of that commit: the sum is taken for the top of the loop (src/steps/main_loop.cpp:306), and the last step, which no generation ends, is dropped without a word (src/steps/step_builder.cpp:300-310).

**Fix.** The count is as before, since a set-up before a call at the loop's top looks the same. All steps have a doubt if the first generation has over an eighth of a step's work, unless a whole step follows the last call. And the last step says so if the run went on after it with no collective.

**Cost.** A loop with its call at the top has that doubt if its last set-up takes between an eighth and a half of a step.

**Test.** `ASumInMidStepLosesNoStepWithoutADoubt` in `tests/agent/step_shapes_test.cpp`.
