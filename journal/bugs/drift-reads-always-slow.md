# drift-reads-always-slow

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An op of all ranks grows from 2 to 8 ms over the second half of a run. `top --by op` has its cost, but the pattern `always`, and little of it as drift.

**Cause.** By a reading of the code, steps that are slower than those before have the growth as their cause, and drift is only what is left (`src/query/op_judge.cpp`, `src/query/top_costs.cpp`).

**Test.** `test_an_op_that_grows_on_all_ranks_reads_as_drift` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
