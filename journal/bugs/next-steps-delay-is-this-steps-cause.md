# next-steps-delay-is-this-steps-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a day's last step ends with 20 ms of means on all ranks, and the next begins with rank 0 reading forcing for 80 ms. No MPI call lies between them, only the mark.
The earlier step's cause is rank 0, blocked in `read_forcing`, which began after that step had ended.
It showed in 3 of 3 runs, in 10 of 10 steps. In the control the forcing is read two steps later.

**Cause,** as read from the code of that commit: both delays lie in one run of one op, so both causes count on both sides of the mark (src/steps/step_builder.cpp:24-36), and `fit_causes` scales them alike. The marks themselves show that all ranks were equally late.

**Fix.** Of the causes in a generation that a mark splits, each step keeps those whose sum fits what it lost. If either of two would, it has `unknown`. Only where none fits are they scaled, as for one delay that spans the mark.

**Test.** `DelaysAroundAMark` in `tests/agent/step_causes_test.cpp`.
