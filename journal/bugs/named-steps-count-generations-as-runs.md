# named-steps-count-generations-as-runs

Open. Found by a model testing 0.4.0.

**How it showed.** With `--step-at` on a halo exchange and a sum in every 25th step, a rank that is 5 ms slow in each of 400 steps reads as 124 ms a run in 16 steps. Its `lost_ns` is right.

**Cause.** `generations_causes` in `src/query/top_costs.cpp` gives a count of generations as the runs. The tallies do not have the causes' own runs.

**Not tried,** for lack of time.

**Test.** `test_a_rank_that_is_slow_in_every_named_step_has_them_all_counted` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
