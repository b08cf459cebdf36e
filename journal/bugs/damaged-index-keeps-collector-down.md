# A collector with a damaged index exited at every start

Fixed. Found by a model testing 535f446.

**How it showed.** It said "the data ends early", and never repaired itself.

**Cause.** A scan decoded a row before it checked its key, so a whole row of another kind threw.

**Fix.** Such a row counts as damage.

**Test.** `DiskTest.AWholeRowOfAnotherKindInAScanIsDamage`.

**Cost.** None.
