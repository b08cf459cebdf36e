# reader-damages-a-renewed-copy

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A local copy of a store was renewed in place while its owner ran `lastin runs` there. After about one renewal in twenty, `verify` found a disk of the copy `behind` or malformed. With a quicker copier, readers died of `SIGBUS`.

**Cause.** Once the first disk is renewed, its new run looks like records that a crash has left on one disk. The reader has `FolderChannel::write_disk` commit them to a second, whose files the copier is overwriting.

**Fix.** A launcher notes the folder's inode and time of birth in the file `machine`. A reader copies a lone record only in that very folder. In a copy the record stays `pending`, like one that no second disk will take, and `why` names `verify --repair`. A store that only an older version has recorded into does not name its folder, and is treated as before.

**Rejected.** Waiting until the copy's files have been quiet for a while: a copier over a network can stall for any time. Calling the record saved without copying it: the loss of that disk would then change the answer.

**Cost.** A copy that was taken during a recording lacks the steps that only its newest disk has, until it is repaired.

**Test.** `test_a_reader_changes_nothing_in_a_copy_that_is_half_renewed` in `tests/e2e/test_store_folder.py`.
