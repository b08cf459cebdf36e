# next-steps-delay-is-this-steps-cause

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a day's last step ends with 20 ms of means on all ranks, and the next begins with rank 0 reading forcing for 80 ms. No MPI call lies between them, only the mark.
The earlier step's cause is rank 0, blocked in `read_forcing`, which began after that step had ended.
It showed in 3 of 3 runs, in 10 of 10 steps. In the control the forcing is read two steps later.

**Cause,** as read from the code of that commit: both delays lie in one run of one op, so both causes count on both sides of the mark (src/steps/step_builder.cpp:24-36), and `fit_causes` scales them alike. The marks themselves show that all ranks were equally late.

**Test.** `test_a_delay_after_the_next_mark_is_not_this_steps_cause` in `tests/e2e/known/test_steps.py`, which is expected to fail.
