# last-whole-step-before-a-crash-is-pending

Fixed. Found by a model testing 535f446.

**How it showed.** All ranks marked step 401 and one aborted. In half of the jobs step 400 was pending for good.

**Cause.** If the last rank to mark had entered the next collective, the step was noted as ending inside that generation, which never triggered.

**Fix.** If a rank died before entering it, the step is walked from its mark. Where the dead rank marks no steps, the reader ends the step at the mark, and leaves the time since the last collective unexplained.

**Cost.** None.

**Test.** `HungJob` in `tests/query/unfinished_runs_test.cpp`, with the hang before the first call.
