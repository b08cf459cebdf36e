# output-moves-work-to-step-before

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a step computes, now and then writes output with a barrier (or any other generation), and ends with its one reduction. Steps are not marked.
All of the output step, its ordinary computing too, is put into the step before. Step 59 reads 90 ms for a true 15 and leads `top`; the true slow step 60 reads 0.02 ms for 75, with "Nothing in it took unusually long". There is no doubt given, and `--step-at cfl_check` gives the same.
Repeated 3 of 3, at all five outputs each time.

**Cause,** as read from the code of that commit: src/steps/loop_cut.h:88 begins a step with the generation that ENDS at the named call, so the step's earlier generations stay in the previous step.

**Fix.** If the generation at the loop's call lacks half of its usual work, and seldom calls just before it have that time, the step begins with those (`src/steps/early_begin.cpp`). Output after the call stays where it was. A first version took a quarter, and counted pauses as work: after five paused steps it moved a regrid to the next step. A second went by times alone, and a model testing it saw output move to the next step wherever most work follows the sum. Those times are the same, so the calls' lines must now show that the seldom call comes first.

**Cost.** Output that has less than that half before it, or lies in the first three steps, or in a program with no line numbers, still counts for the step before.

**Test.** `OutputBesideTheSum` in `tests/agent/step_causes_test.cpp`.
