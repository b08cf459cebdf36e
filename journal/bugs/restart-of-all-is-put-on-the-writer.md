# restart-of-all-is-put-on-the-writer

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** In every tenth step rank 0 gathers a field and writes it for 20 ms. If all ranks then write a restart file for 100 ms, rank 0 is charged 97 ms and all ranks 20. That is so for about the first ten runs of the op.

**Cause.** The op of rank 0 begins at another call than the others do, and without a baseline `is_like` in `src/agent/walk/peers.cpp` finds it no peers. So all beyond its earlier runs is its own, and the step puts the rest on all.

**Fix.** If an op has no typical time and no peer runs it, peers vote with what they lost, beyond their own usual time, in the op that ends at the same call. The walk charges that to all ranks, and only the rest to the one.

**Tried first.** Only taking the peers' loss off the writer's part left it unexplained. The rule for seldom work then gave it back to the writer, since nobody else had run that op.

**Cost.** It takes a loss of half the writer's run, and earlier runs of the peers' op.

**Test.** `ARestartFileOfAllIsNotPutOnTheRankThatWritesBeforeIt` in `tests/agent/step_shapes_test.cpp`.
