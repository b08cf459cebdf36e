# five-stages-make-dynamics-a-cause

Open. It is what the fix of [three-stages-make-dynamics-a-cause](three-stages-make-dynamics-a-cause.md) left. A model then reproduced it.

**How it showed.** In the simulator, 100 like steps without marks have 4 ms of dynamics, five stages with a sum each, and a last sum. Their generations have 367 ms of causes. With four stages they have none.

**Cause,** as that page gives it: a long generation that comes less often than once in four of its place cannot be told from output.

**Test.** `test_usual_work_before_five_unmarked_stages_is_no_cause` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. Its program and control are `OpenCauseBugs.UsualWorkBeforeFiveUnmarkedStages` in `tests/agent/open_cause_bugs_test.cpp`.
