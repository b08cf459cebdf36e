# regress-nests-shared-delay-put-on-one-rank

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** A parent domain and a nest ran the same code in communicators of their own, and exchanged boundaries. A delay of both of the nest's ranks was charged to whichever came last.

**Cause.** The fix for `slow-row-is-put-on-all` held every rank whose messages leave its component against the world.

**Fix.** That fix is undone, since naming a healthy rank is worse than naming none.

**Cost.** `slow-row-is-put-on-all` is open again. A nest whose set-up has eight collectives of the world is still held against its parent.

**Test.** `ADelayOfANestsRanksIsNoSingleOnes` in `tests/agent/step_shapes_test.cpp`.
