# `serve` died as its copy of a store was renewed

Fixed. Found by a model testing 535f446.

**How it showed.** SIGBUS, within a few `cp -r` over the served copy.

**Cause.** SQLite kept `store.db-shm` mapped, and the copy cut it.

**Fix.** [Readers touch no file](../untouched-disks.md).

**Test.** `test_no_reader_changes_a_byte_of_a_whole_store_here_or_through_a_mount` looks at the server's mappings.

**Cost.** None.
