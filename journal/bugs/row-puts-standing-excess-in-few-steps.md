# row-puts-standing-excess-in-few-steps

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, node 0 always needs 0.1 ms more, and node 1 loses 200 ms in each of three steps. Their host's row has 751 ms in three steps.

**Cause.** `lost_ns` takes in all its nodes' standing excess, but `steps` counts only the causes.

**Fix.** Where standing excess or drift is over a twenty-fifth of a row, `steps`, `first` and `last` take in its steps, and the row is no one-off.

**Test.** `RowOfMostlyCauses.CountsTheStepsOfItsStandingExcessToo` in `tests/query/charges_test.cpp`.
