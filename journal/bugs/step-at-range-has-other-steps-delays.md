# step-at-range-has-other-steps-delays

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. A model makes a collective only every 100th step, so its steps are named with `--step-at MPI_Sendrecv`. `--from` and `--to` choose 20 healthy steps.
`list` says that they took 40 ms, with no cause. `top --by rank` charges a rank 100 ms there, for a delay 60 steps past the range, and `profile` gives 301 ms as the elapsed time.
It failed in 3 of 3 runs; the control, with a collective in each step, passes.

**Cause,** as read from the code of that commit: src/query/step_stretches.cpp:47-56 widens the range to whole generations, and `generations_causes` (src/query/top_costs.cpp) and `op_rows` (src/query/op_profile.cpp:67-68) take all of their causes and time.

**Test.** `test_a_range_of_steps_named_by_a_halo_holds_no_delay_from_outside` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
