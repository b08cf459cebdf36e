# twin-models-are-one-component

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** Two halves of one program have communicators, names and step lengths of their own, and meet in the world once in a turn. `profile --by component` has one row for all ranks.

**Cause.** Groups that a communicator joins are one component if they run the same code (`src/steps/components.cpp`).

**Fix.** Groups that run the same code stay apart if the program gave their communicators different names, and one takes a quarter more steps than the other.

**Tried, and left.** Unnamed twins, and those that keep in step, cannot be told from the rows of one grid.

**Mended.** The first fix parted named rows whose solvers differ, so groups that exchange messages are joined as before.

**Cost.** None that was measured.

**Test.** `TellsModelsThatShareTheirCodeFromRowsByTheirNamesAndSteps` in `tests/query/components_test.cpp`.
