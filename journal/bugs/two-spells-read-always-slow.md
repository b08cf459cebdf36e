# two-spells-read-always-slow

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a rank is slow in two spells of 100 steps, far apart, and healthy in the other 1,800. One spell of 200 and a later hiccup of 56 us did the same. So does work that moves from rank to rank, as daylight does: then every rank is "always slow".
`top --by rank` says "always slow" beside its own count of 202 steps of 2,000. The manual sends the user to the decomposition or the centre for that.
Repeated 3 of 3, and in three other shapes by hand.

**Cause,** as read from the code of that commit: src/query/commands/top/top_costs.cpp:115 asks only whether the first and the last charged step are half the range apart, and not how much lies between them.

**Fix.** The charges are laid out over the steps, and half of those must have at least a quarter of the mean (`covered_share` in `src/query/costs/standing_charges.h`).
A node whose usual surplus is over half of its cost counts too, since larger delays can keep it off the path.

**Cost.** One more pass over the path's windows.

**Test.** `SlowSpells.AreAlwaysOnlyIfTheyFillMostSteps` in `tests/query/gains_test.cpp`.
