# live-step-at-fills-the-cache

Fixed. Found by a model testing 535f446.

**How it showed.** Each `top --step-at` on a live run indexed it again, and left another set of files.

**Cause.** The rule, and so the key, held the count of steps so far. Eviction ran only when a run's folder was made, and took whole runs.

**Fix.** The rule comes from the first 65 steps or so. Each command that writes evicts the oldest indexes, also those of the same run. A write that fails, as on a full quota, leaves no draft.

**Cost.** A command that writes first lists the cache. With over 2,000 generations in a step, a named step may be held against a few more or fewer earlier ones than before.

**Test.** `tests/query/step_cache_test.cpp`.
