# A colleague's read made a store unwritable for its owner

Fixed. Found by a model testing 535f446.

**How it showed.** In a group's store without side files, none of the owner's runs was saved after a colleague's `lastin runs`.

**Cause.** The reader's SQLite made `store.db-wal` and `-shm` as its own user.

**Fix.** [Readers touch no file](../untouched-disks.md). A run that finds another user's side files has collectors inside its job.

**Test.** `test_no_reader_changes_a_byte_of_a_whole_store_here_or_through_a_mount`, without side files.

**Cost.** None.
