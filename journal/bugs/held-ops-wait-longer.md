# held-ops-wait-longer

Kept as a cost. Found by a model testing the fix of [ops-escape-flow-control](ops-escape-flow-control.md), which had caused it.

**How it showed.** An op sent 200 MiB that was asked for only afterwards, while a second thread waited. The run took 168 s against 105, in one run each.

**Cause.** Each doubling of the limit now waits four times as long as the one before, and not twice.

**Fix.** None. The limit now doubles for any op that is held that long, so it has to grow more slowly.

**Test.** None.
