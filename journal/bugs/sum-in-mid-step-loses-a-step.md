# sum-in-mid-step-loses-a-step

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps whose only sum comes after 3 of their 10 ms, and no collective after the loop.
lastin counts 119 steps for 120, with no doubt, and a delay before the sum of step 60 is in step 59. Of 92 random unmarked models, 5 lost one step with no doubt.
It showed in 3 of 3 runs. The control has the sum at the step's end.

**Cause,** as read from the code of that commit: the sum is taken for the top of the loop (src/steps/main_loop.cpp:306), and the last step, which no generation ends, is dropped without a word (src/steps/step_builder.cpp:300-310).

**Test.** `test_a_sum_in_mid_step_loses_no_step` in `tests/e2e/known/test_steps.py`, which is expected to fail.
