# repeated-op-hides-a-death-in-a-step

Open. It is what the fix of [lagging-rank-dies-in-a-whole-step](lagging-rank-dies-in-a-whole-step.md) left. A model then reproduced it.

**How it showed.** In the simulator, marked steps have two halo exchanges from one line, and no collective. In step 50 a rank sends its last messages, is 50 ms late, makes one more call and is killed. Step 50 is listed as whole. With one exchange it is not.

**Cause,** as read from the code: `is_still_in_step` in `src/agent/facts/rank_marks.cpp` takes a second run of the step's first op for the next step.

**Test.** `test_a_step_in_which_a_lagging_rank_died_is_not_whole` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. Its program and control are `OpenCauseBugs.ALaggingRankThatDiesInAStepWhoseFirstOpRunsAgain` in `tests/agent/open_cause_bugs_test.cpp`.
