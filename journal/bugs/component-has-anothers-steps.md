# component-has-anothers-steps

Fixed. Found by a model testing 352d29d.

**How it showed.** After a set-up loop on the world, `--component` gave the steps of the widest later loop, whoever took them. A coupler had the atmosphere's 120.

**Fix.** Later loops are looked for among the component's ranks, and a brief loop that it shares with others is not its own.

**Test.** `CoupledJob.GivesEachComponentItsOwnStepsAfterALongSetUpLoop`.
