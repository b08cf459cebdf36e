# compare-names-an-unchanged-op

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two runs of one binary, in which a function has several stretches between halo exchanges, as ROMS's `step2d_tile` has. One stretch goes from 2 to 6 ms.
`compare` puts the 4 ms on the name and source of another stretch, which took 8 ms in both runs, and gives its runs as 3.5 and 4.5 ms. `profile` tells the stretches apart.
It showed in 3 of 3 runs. In the control the changed stretch begins at another kind of call.

**Cause,** as read from the code of that commit: between runs, ops are keyed without their lines, so all of `main (halo to halo)` are summed, and the row takes the full name of whichever came last (src/query/commands/compare/compare.cpp:109-112).

**Fix.** Ops are summed by their whole names. Those that differ only in their lines are paired in the order of those. If an edit has changed their number, their sum has no one's lines.

A model that tested this found that it dropped the rows without a name, such as the collectives'. They now pass as they are.

**Test.** `PairedOps.OfOneFunctionStayApartWhereverAnEditMovesThem`.
