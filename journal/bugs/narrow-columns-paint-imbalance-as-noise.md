# narrow-columns-paint-imbalance-as-noise

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One node of four always needs 5 ms more. For steps 100 to 120, the breakdown's columns have 105 ms of noise and 0.8 of imbalance. The whole range has 79 ms of imbalance and no noise.

**Cause.** Probably, a column of one step is too short for `habitual_excess_ns` in `src/query/commands/profile/op_profile.cpp`.

**Fix.** That was so: one cause showed no habit. A range of under 16 steps is now judged with the 16 on each side.
Asking the nodes' totals for the slowness of each run was tried first, and failed: they give none for a range within one window.

**Test.** `AlwaysSlowNode.IsImbalanceInARangeOfAnyLengthAndADelayIsNoise` in `tests/query/charges_test.cpp`.
