# many-ordered-ops-stall

Fixed. Found by a model testing b8ab7e0. [many-small-sends-stall](many-small-sends-stall.md) has the whole story.

**How it showed.** One event released 400,000 ops with four values of `order`, and the node stood still until it was taken for dead.

**Cause.** Each op was inserted into a sorted vector.

**Fix.** They are sorted once.

**Test.** The `...CostLittleMore...` tests in `tests/sim/flow_test.cpp`.
