# reader-damages-a-renewed-copy

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A local copy of a store was renewed in place while its owner ran `lastin runs` there. After about one renewal in twenty, `verify` found a disk of the copy `behind` or malformed. With a quicker copier, readers died of `SIGBUS`.

**Cause.** Once the first disk is renewed, its new run looks like records that a crash has left on one disk. The reader has `FolderChannel::write_disk` commit them to a second, whose files the copier is overwriting.

**Test.** `test_a_reader_changes_nothing_in_a_copy_that_is_half_renewed`. It shows the write, since the damage takes a race.
