# Reading on a full disk made a store unreadable

Fixed. Found by a model testing 535f446.

**How it showed.** Finished runs gave status 3, and `verify` called whole copies damaged.

**Cause.** The first reader cut `store.db-shm`, and could not grow it again. Any failed read counted as damage.

**Fix.** [Readers touch no file](../untouched-disks.md). A read that fails makes a copy `unreachable`.

**Test.** `test_no_reader_changes_a_byte_of_a_whole_store_here_or_through_a_mount` and `DiskSnapshotTest.NoReadErrorIsTakenForDamageOrOutlivesItsRead`.

**Cost.** None.
