# output-has-no-cause-after-20-times

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** In each tenth step rank 0 gathers, writes for 12 ms and joins the step's sum. From the 21st output on, none had a cause.

**Cause.** Such a generation ends with an op of its own, so it is held only against its like, and is never unusual. The step's judge took only ops that outlast the whole usual leg.

**Fix.** Where a leg ends with an op that the usual path lacks, `added_by_last_op_ns` in `src/steps/step_judge.cpp` gives what that op added, if the other ranks waited for it. A usual op that the further call has only renamed is known by its length. What is not matched so is taken off. A run that was also late stays one run.

**Left.** A folded chain, or a leg of several generations, is judged as before. Only a rank's lead over the others is charged: [periodic-work-before-the-last-op-has-no-cause](periodic-work-before-the-last-op-has-no-cause.md).

**Test.** `OneRanksOutputJustBeforeTheSumIsACauseAndTheOpBeforeItIsNone` in `tests/steps/step_judge_test.cpp`.
