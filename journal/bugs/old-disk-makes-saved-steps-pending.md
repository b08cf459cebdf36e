# old-disk-makes-saved-steps-pending

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A one-machine run was killed while a collector was behind. Then one byte went bad in the write-ahead log of another. Through a read-only mount and in a copy, 200 saved steps read `pending`, with status 0, until `verify --repair`.

**Cause.** `FolderChannel::read_disk` calls every disk that opens caught up and sure, though a log that ends at a bad frame makes it an old one. Two such disks prove absence, so no doubt is left when the third's entries cannot be copied.

**Test.** `test_a_saved_step_is_not_pending_for_a_reader_who_cannot_write` in `tests/e2e/known/test_operator.py`.
