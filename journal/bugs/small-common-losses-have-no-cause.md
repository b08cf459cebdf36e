# small-common-losses-have-no-cause

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** In some steps all ranks need 0.4 ms more for each of ten ops. Those steps lose 4 ms, and have no cause. The same loss in one op has one.

**Cause.** By a reading of `src/agent/walk/walker_work.cpp`, each run is judged before they are summed.

**Fix.** A slow step sums the uncharged excess of its chain's steady ops, and charges it to all ranks if that is most of what it lost. A first version asked for a path through several ranks, but with such small waits a path stays on one.

**Test.** `SmallLossesOfAllRanksInManyOpsAddUp` in `tests/agent/step_shapes_test.cpp`.
