# long-cycle-hides-a-delay

Open. It is what the fix of [two-periods-hide-a-delay](two-periods-hide-a-delay.md) left. A model then reproduced it.

**How it showed.** In the simulator, steps of 7 ms have 15 ms of sea ice in each third and 8 ms of radiation in each fourth. A rank's delay of 6 ms in a short step has no cause. It had none in three of four places that were tried. With periods of 2 and 3 it has. So it has with 2 and 5, 2 and 7, and 3 and 5, at those lengths.

**Cause,** as that page gives it: `src/steps/usual_step.cpp` knows cycles of up to six steps. In a longer one all steps share a median, and a step that is not over it loses its causes.

**Test.** `test_a_delay_in_a_short_step_of_a_long_cycle_is_a_cause` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. Its program and control are `OpenCauseBugs.ADelayInAShortStepOfALongCycle` in `tests/agent/open_cause_bugs_test.cpp`.
