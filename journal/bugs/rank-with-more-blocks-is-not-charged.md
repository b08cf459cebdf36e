# rank-with-more-blocks-is-not-charged

Fixed. Found by a model testing 0.4.0.

**How it showed.** Rank 2 has eight blocks and the others four, with an MPI call after each. It costs 3.0 s of 9.3, and `top --by rank` charges it 0.2.

**Cause.** `fold_further_runs` is skipped under MPI (`src/query/costs/standing.cpp`), and `MoreRuns` puts all further runs on all ranks.

**Fix.** Further runs are folded under MPI too, if the run has one component. Slices of time in which some host's totals are lost do not count, since the others have more runs there.
Nor do those with one long window of an agent that was away. The first version missed that, and charged a healthy rank in 2 of 113 simulated jobs.

**Left.** A coupled job is judged as before.

**Test.** `test_a_rank_that_always_has_more_blocks_is_charged` in `tests/e2e/test_uneven_work.py`, on real processes.
