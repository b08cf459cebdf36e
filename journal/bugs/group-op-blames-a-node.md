# group-op-blames-a-node

Fixed. Found by a model testing f195e2d. It came with the fix of occasional-task-is-no-cause.md.

**How it showed.** Four nodes of twelve ran radiation alike in every tenth step. Each such step was charged to one of them, and they led `top --by node`.

**Cause.** An occasional op's scope was never held against its other runners' answers.

**Fix.** Its scope is `all` if half of the nodes that ever run it ran it then, for about as long. With no baseline yet, a run that is clearly longer than theirs is charged only the difference.

**Test.** `AnOpThatAComponentRunsNowAndThenIsChargedToANodeOnlyForItsDelay` in `tests/sim/release_test.cpp`.
