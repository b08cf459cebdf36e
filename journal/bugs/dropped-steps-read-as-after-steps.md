# dropped-steps-read-as-after-steps

Fixed. Found by a model testing 535f446.

**How it showed.** With the last steps dropped, `profile --job` gave their time as "after the last step", with `complete` true.

**Cause.** The steps' period ran from the first saved one to the last, and all else counted as known.

**Fix.** A phase beside a dropped step is null.

**Cost.** None.

**Test.** `JobWithDroppedLastSteps` in `tests/query/unfinished_runs_test.cpp`.
