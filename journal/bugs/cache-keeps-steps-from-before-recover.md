# cache-keeps-steps-from-before-recover

Fixed. Found by a model testing 535f446.

**How it showed.** `top --step-at` before `recover` left a delay `unknown` for good, while an empty cache gave its rank.

**Cause.** Cutters took a run that was over for final, and the cache filed what they gave. Its key held only the version, which stays the same between builds.

**Fix.** A cutter says from where its steps may change, and none of those is filed, indexed or kept in memory. The key holds the size and time of the program's file.

**Cost.** A new build indexes a long run again.

**Test.** `HasNoStepsFromBeforeRecover` and `IsNotSharedWithAnotherBuild` in `tests/query/step_cache_test.cpp`, and the `cache` checks of `tests/less_evidence`.
