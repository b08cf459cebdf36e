# slower-member-is-always-a-cause

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Four ranks of an ensemble need 10 ms a step, and two others steadily 50. In 59 of the slower member's 60 generations, its op is a cause of 40 ms.

**Cause.** Components share an op's typical time (`src/agent/timelines/op_kinds.cpp`). It is what [components-share-their-peers](components-share-their-peers.md) left.

**Fix.** An op has a second baseline among each component's ranks, which are the same ones that vote as its peers. `Rank::baseline` gives that, or the world's until it is known.

**Tried, and left.** A baseline from each host's own ranks needs no messages, but a slow host would hide itself. A member's first ten or so generations are still held against all ranks, and so are members that keep meeting in the world.

**Mended.** The first fix hid a slow row of a grid, so a component that sends to other ranks has no baseline of its own.

**Cost.** A job of several components samples each op twice, in up to 32,768 further series.

**Test.** `AreHeldAgainstTheirOwnComponents` in `tests/agent/healthy_ops_test.cpp`.
