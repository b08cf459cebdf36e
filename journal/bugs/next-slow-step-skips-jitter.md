# next-slow-step-skips-jitter

Fixed. Found by a model using lastin on FESOM2.

**How it showed.** "Next slow step" skipped a step of twice the usual length, against the manual.

**Cause.** It went by `is_slow()`, which for steps also asks for more than jitter explains, and so do the summaries' counts.

**Fix.** It goes by the manual's tenth. A summary is opened if its largest excess could be that much, and the search goes on if it was not.

**Tests.** `TheNextSlowStepIsAnyThatTookATenthLongerThoughJitterExplainsIt` in `tests/query/step_numbers_test.cpp`.
