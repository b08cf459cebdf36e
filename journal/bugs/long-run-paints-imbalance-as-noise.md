# long-run-paints-imbalance-as-noise

Fixed. Found by a model that was fixing [narrow-columns-paint-imbalance-as-noise](narrow-columns-paint-imbalance-as-noise.md). 535f446 has it.

**How it showed.** One node of four always needs 5 ms more. For 20,000 steps `profile` gave 2.3 s of imbalance and 97 s of noise, for a true 75 s and none. For 1,000 steps it was right.

**Cause.** Excess counts as a habit only if one node has many of the causes, but summaries were decoded without their nodes. So only the steps at a range's ragged ends counted.

**Fix.** `rows_of` decodes the nodes too.

**Test.** `AlwaysSlowNode.IsImbalanceInARangeOfAnyLengthAndADelayIsNoise` in `tests/query/charges_test.cpp`.
