# compare-drops-its-doubt

Fixed. Found by a model testing 535f446.

**How it showed.** `compare` exited with 0 though its answer had a doubt.

**Cause.** The doubt went into the row's JSON, and not into the listing from which the status comes.

**Fix.** It goes into both.

**Cost.** None.

**Test.** `Comparison` in `tests/query/unfinished_runs_test.cpp`.
