# A colleague's `serve` never saw new runs

Fixed. Found by a model testing 535f446.

**How it showed.** If the side files were absent at its start, a later run was 404, with no doubt.

**Cause.** A reader that could not write concluded that nobody could, and kept that view.

**Fix.** [Readers touch no file](../untouched-disks.md). They look at the files again for each question.

**Test.** `DiskSnapshotTest.FollowsACopyThatIsRenewedInPlaceAndLeavesItAsItIs`.

**Cost.** None.
