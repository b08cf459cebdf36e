# rank-with-more-blocks-is-not-charged

Open. Found by a model testing 0.4.0.

**How it showed.** Rank 2 has eight blocks and the others four, with an MPI call after each. It costs 3.0 s of 9.3, and `top --by rank` charges it 0.2.

**Cause.** `fold_further_runs` is skipped under MPI (`src/query/costs/standing.cpp`), and `MoreRuns` puts all further runs on all ranks.

**Not tried,** for lack of time.

**Test.** `test_a_rank_that_always_has_more_blocks_is_charged` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
