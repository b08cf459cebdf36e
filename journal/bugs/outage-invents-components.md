# outage-invents-components

Fixed. Found by a model testing 535f446.

**How it showed.** With two collectors down: "the run has no component 'ocean'; choose from ranks0-4".

**Cause.** Components were worked out from the logs that were seen, and the listings' doubts were dropped.

**Fix.** They need whole listings. `top` then ends with status 3 after its rows, and `why` says that it cannot name the component.

**Cost.** None with at most one collector missing.

**Test.** `Outage` in `tests/query/unfinished_runs_test.cpp`.
