# step-at-halo-is-saved-over-drops

Fixed. Found by a model testing 535f446.

**How it showed.** `--step-at` on a halo showed steps as saved where the generations that explain them were dropped.

**Cause.** Dropped generations were passed over in the search for a cause.

**Fix.** A step that overlaps them is dropped, as any other step is.

**Cost.** Those steps' durations, which are known, are no longer shown.

**Test.** `StepsOfAHalo.AreDroppedWhereTheirGenerationsAre` in `tests/query/unfinished_runs_test.cpp`.
