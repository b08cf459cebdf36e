# step-at-range-has-other-steps-delays

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. A model makes a collective only every 100th step, so its steps are named with `--step-at MPI_Sendrecv`. `--from` and `--to` choose 20 healthy steps.
`list` says that they took 40 ms, with no cause. `top --by rank` charges a rank 100 ms there, for a delay 60 steps past the range, and `profile` gives 301 ms as the elapsed time.
It failed in 3 of 3 runs; the control, with a collective in each step, passes.

**Cause,** as read from the code of that commit: src/query/steps/step_stretches.cpp:47-56 widens the range to whole generations, and `generations_causes` (src/query/commands/top/top_costs.cpp) and `op_rows` (src/query/commands/profile/op_profile.cpp:67-68) take all of their causes and time.

**Fix.** A generation that reaches beyond such a range by over a tenth of its length is left out of its path. The steps' own causes stand for that part, and the rest of it is not followed.

**Cost.** `profile` has no ops for a range that holds no whole generation.

**Test.** `InARangeHoldNothingOfTheRestOfTheirGeneration` in `tests/query/job_profile_test.cpp`.
