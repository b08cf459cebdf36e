# drift-reads-always-slow

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An op of all ranks grows from 2 to 8 ms over the second half of a run. `top --by op` has its cost, but the pattern `always`, and little of it as drift.

**Cause.** By a reading of the code, steps that are slower than those before have the growth as their cause, and drift is only what is left (`src/query/costs/op_judge.cpp`, `src/query/commands/top/top_costs.cpp`).

**Cause, as found.** The guess was wrong about steps, whose usual length lags little. The op's baseline lags by seconds, so the growth was in the generations' causes, and those counted as standing excess.

**Fix.** What generations have as causes of a lasting drift, and steps do not, goes back to the drift.

**Cost.** None that was measured.

**Test.** `Drift.OfAllRanksIsNotAlwaysSlow` in `tests/query/drift_test.cpp`.
