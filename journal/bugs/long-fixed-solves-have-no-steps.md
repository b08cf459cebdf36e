# long-fixed-solves-have-no-steps

Fixed.

**How it showed.** A solver with a fixed 4,000 short iterations in each step gave no steps.

**Cause.** A fixed run of turns was a solver only if other work outlasted it. Otherwise its turns were the steps, and were then refused as too fast.

**Fix.** Turns that are too fast to be steps are a solver, however long it takes.

**Test.** `LongSolves` in `tests/agent/step_search_test.cpp`.
