# named-steps-count-generations-as-runs

Fixed. Found by a model testing 0.4.0.

**How it showed.** With `--step-at` on a halo exchange and a sum in every 25th step, a rank that is 5 ms slow in each of 400 steps reads as 124 ms a run in 16 steps. Its `lost_ns` is right.

**Cause.** `generations_causes` in `src/query/commands/top/top_costs.cpp` gave a count of generations as the runs. The tallies do not have the causes' own runs.

**Fix,** by a model. Where steps outnumber generations by half, the runs are read from the generations' causes. They count only in a row that is mostly usual excess, so a row of single delays keeps its steps. The case now reads 400 steps and 5.2 ms a run, and a rank that is slow from step 201 on has 193 steps for 9. A one-off delay, and one in every fifth step, read as before.

**Cost.** `top` reads such a run's walked generations once more.

**Failed.** The first fix took all those runs for steps, and a testing model found that 20 steps of ten sub-cycles then read as 200. So a generation counts for no more steps than a mean one holds.

**Not built.** Scaling by the steps in a generation would spread one delay over all of them.

**Test.** `NamedSteps.EachCountsForARankThatIsSlowInIt` and `AreNotCountedForEachOfTheirSubCycles` in `tests/query/seldom_sums_test.cpp`.
