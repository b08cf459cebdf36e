# `serve` answered from the old content of a renewed copy

Fixed. Found by a model testing 535f446.

**How it showed.** A new run was not listed, and its name gave an older run's answer.

**Cause.** A disk was opened again only if its inode had changed, and SQLite kept its cache.

**Fix.** [Readers touch no file](../untouched-disks.md). The cache goes whenever the main file's size or times, or the log, have changed.

**Test.** `DiskSnapshotTest.FollowsACopyThatIsRenewedInPlaceAndLeavesItAsItIs`.

**Cost.** None.
