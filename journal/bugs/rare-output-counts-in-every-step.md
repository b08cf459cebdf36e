# rare-output-counts-in-every-step

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one step writes a file as 20,000 short pieces on rank 0, each followed by a broadcast. With 2,000 pieces all is right.
`top` says that this op cost in 348 steps, from 375 to 722, `recurring`, the worst being 375, though it ran in step 500 only. With five such outputs in 1,000 steps, rank 0 is "always slow" in all 1,000. Step 500's own cause has 2 ms of its 205.
Repeated 3 of 3.

**Cause,** as read from the code of that commit: time that the step's chain misses becomes standing excess, and src/query/commands/top/top_costs.cpp:263 takes the op's number of runs for its number of steps, capped by whole windows.

**Fix.** The step has that time as its own cause, so none of it is left as standing excess. A loop that the usual step's chain lacks, and whose runs take one rank over twice the typical time while its host's other ranks are on time, is taken to fill the chain's fold if its pace there comes to what the step lost (`src/steps/chain_loops.cpp`).

**Cost.** Where pauses take much of such a step, the sum no longer fits, and the time is spread as before.

**Test.** `OfManyPiecesCostsInItsOwnStepAlone` in `tests/query/job_profile_test.cpp`.
