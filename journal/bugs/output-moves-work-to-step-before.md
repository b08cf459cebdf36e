# output-moves-work-to-step-before

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a step computes, now and then writes output with a barrier (or any other generation), and ends with its one reduction. Steps are not marked.
All of the output step, its ordinary computing too, is put into the step before. Step 59 reads 90 ms for a true 15 and leads `top`; the true slow step 60 reads 0.02 ms for 75, with "Nothing in it took unusually long". There is no doubt given, and `--step-at cfl_check` gives the same.
Repeated 3 of 3, at all five outputs each time.

**Cause,** as read from the code of that commit: src/steps/loop_cut.h:88 begins a step with the generation that ENDS at the named call, so the step's earlier generations stay in the previous step.

**Test.** `test_a_step_with_output_holds_its_own_time` in `tests/e2e/known/test_steps.py`, which is expected to fail.
