# rare-output-counts-in-every-step

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: one step writes a file as 20,000 short pieces on rank 0, each followed by a broadcast. With 2,000 pieces all is right.
`top` says that this op cost in 348 steps, from 375 to 722, `recurring`, the worst being 375, though it ran in step 500 only. With five such outputs in 1,000 steps, rank 0 is "always slow" in all 1,000. Step 500's own cause has 2 ms of its 205.
Repeated 3 of 3.

**Cause,** as read from the code of that commit: time that the step's chain misses becomes standing excess, and src/query/top_costs.cpp:263 takes the op's number of runs for its number of steps, capped by whole windows.

**Test.** `test_an_output_that_ran_in_one_step_costs_in_one` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
