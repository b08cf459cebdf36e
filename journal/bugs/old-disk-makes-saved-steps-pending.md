# old-disk-makes-saved-steps-pending

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A one-machine run was killed while a collector was behind. Then one byte went bad in the write-ahead log of another. Through a read-only mount and in a copy, 200 saved steps read `pending`, with status 0, until `verify --repair`.

**Cause.** `FolderChannel::read_disk` calls every disk that opens caught up and sure, though a log that ends at a bad frame makes it an old one. Two such disks prove absence, so no doubt is left when the third's entries cannot be copied.

**Fix.** A database's file cannot show that it is old. So once a run is over, two files that lack what the third has prove nothing, and those records give status 3 until they are copied. While the run may be alive, a lone record is on its way, and stays `pending`.
Looking for whole frames behind a bad one was not chosen, since it would miss a log that was cut or removed.

**Test.** `test_a_saved_step_is_not_pending_for_a_reader_who_cannot_write` in `tests/e2e/test_store_evidence.py`. `test_a_reader_changes_nothing_in_a_copy_that_is_half_renewed` had demanded `pending` for a saved step, and now demands status 3.
