# outage-gives-other-components-step

Fixed. Found by a model testing 535f446.

**How it showed.** With two of five collectors down, `why step 49 --step-at` gave another component's step with status 0.

**Cause.** A barrier that could not be reached seemed to have no steps, so the next was taken. The listing's doubt was a field that callers could ignore, and many did.

**Fix.** `StoreListing` gives its items only `whole()`, which throws, or `at_least(doubt)`. Choosing among barriers needs the whole listing, and does not pass over one whose steps await `recover`.

**Cost.** `--step-at` gives status 3 whenever two collectors are missing or unsure.

**Test.** `Outage` in `tests/query/unfinished_runs_test.cpp`, and `outage/steps` of `tests/less_evidence`.
