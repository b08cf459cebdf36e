# small-grid-marks-only-one-row

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a grid of 2 by 2 with collectives along rows and columns, where all ranks mark. Rank 3 sleeps for 40 ms at the end of each tenth step, before its next mark.
Step 50 reads "nothing in it took unusually long", and step 51 has the delay, with no doubt.
It showed in 3 of 3 runs, in 10 of 10 steps. The control has a sum on the world in each step.

**Cause,** as read from the code of that commit: rows and columns are joined only if the second split has over two ranks (src/agent/facts/rank_marks.cpp:112), so `step` is the first row's.

**Fix.** A collective that reaches outside a rank's part in both of its first steps joins the rows, as a message does.

**Test.** `AGridOfFourRanksHasOneCountOfSteps` in `tests/agent/step_shapes_test.cpp`.
