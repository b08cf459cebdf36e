# hang-leaves-a-whole-step-pending

Open. A model had listed it without a test, and another reproduced it.

**How it showed.** All ranks mark step 20, and rank 1 then hangs before that step's sum. While the job hangs, `list` ends at step 18, and `why step 19` says that it is pending. If the ranks make one sum in step 20 first, step 19 is saved.

**Cause,** as read from the code: `RankMarks::report` in `src/agent/facts/rank_marks.cpp` tells of a live step only once the rank has entered the step's communicator in the next one, or has marked two more.

**Test.** `test_the_step_before_a_live_hang_is_saved` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
