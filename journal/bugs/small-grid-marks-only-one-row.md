# small-grid-marks-only-one-row

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a grid of 2 by 2 with collectives along rows and columns, where all ranks mark. Rank 3 sleeps for 40 ms at the end of each tenth step, before its next mark.
Step 50 reads "nothing in it took unusually long", and step 51 has the delay, with no doubt.
It showed in 3 of 3 runs, in 10 of 10 steps. The control has a sum on the world in each step.

**Cause,** as read from the code of that commit: rows and columns are joined only if the second split has over two ranks (src/agent/facts/rank_marks.cpp:112), so `step` is the first row's.

**Test.** `test_a_delay_before_the_next_mark_of_any_rank_is_in_its_step` in `tests/e2e/known/test_steps.py`, which is expected to fail.
