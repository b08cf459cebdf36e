# regress-radiation-put-on-a-healthy-rank

Fixed. Found by a model testing the fix of [output-has-no-cause-after-20-times](output-has-no-cause-after-20-times.md). No release had it.

**How it showed.** All of six ranks run 12 ms of radiation just before the sum, and rank 2 is 40 ms late before that. One of its neighbours was charged the radiation, in 16 and 19 of 20 steps.

**Cause.** That fix took any added op for one rank's own if its peers were done with it sooner. So they are wherever a delay has reached that rank and not them.

**Fix.** Only the last op is charged, and only for the margin that is left after the generation's delays and the usual step's margin.

**Cost.** One rank's short output has no cause in a step that also has a delay of about its size, or if a further call follows it that only such steps make.

**Test.** `PeriodicWorkOfAllIsNotPutOnARankThatBeganItLate` in `tests/steps/step_judge_test.cpp`.
