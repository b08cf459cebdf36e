# other-component-cuts-the-steps

Fixed. Found by a model testing f195e2d.

**How it showed.** With two components side by side, a delay in step 150 was saved in step 149.

**Cause.** The other component's barrier was taken for the end of each step, though it shares no rank with the loop's.

**Fix.** Only barriers that share a rank with the leading one are held against it.

**Test.** `side_by_side` in `tests/e2e/test_mpi_step_communicators.py`, and `AnotherComponentsCallsEndNoSteps` in `tests/agent/step_moves_test.cpp`.
