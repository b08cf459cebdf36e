# skipped-number-hides-longer-solves

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** With marks that rise by five, or skip one early number, `top --by op` charged a longer solver 0.5 s of 2.4.

**Cause.** `src/query/costs/more_runs.cpp` gave up on any span with a dropped step, and skipped numbers read as dropped. It also counted numbers for steps.

**Fix.** It gives up only if the saved steps leave a gap in time, and counts the saved ones. So does the row's `steps`, which a tester found to be 400 for 100 after the first fix.

**Test.** `OfASolverIsChargedWhicheverNumbersTheMarksSkip` in `tests/query/drift_test.cpp`.
