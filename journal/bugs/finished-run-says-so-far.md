# finished-run-says-so-far

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** A run fails before its first step. Its page says that nothing has been saved so far.

**Cause.** `web/src/plot/Zoom.tsx` and `web/src/app.tsx` do not look at the run's state.

**Fix.** Both say so only of a run that may grow.

**Test.** `test_a_run_that_is_over_promises_no_further_step` in `tests/e2e/test_viewer_notices.py`.
