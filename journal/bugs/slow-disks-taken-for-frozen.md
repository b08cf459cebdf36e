# A reader gives up on disks that are only slow

Fixed. Found by a model testing 1593be0.

**How it showed.** `test_disks_that_are_all_slow_are_not_taken_for_frozen_ones` failed in 7 of 342 loaded runs under
TSan.

**Cause.** A collector can cut a reply short only between rows, and one row can take a slow disk longer than the 1.5
s in which a frozen one must be reported.

**Fix.** From 0.6 s into a query, the collector sends an empty message after each of SQLite's reads, and the reader
goes on waiting.

**Test.** `test_disks_that_take_seconds_for_one_row_are_waited_for` in `tests/e2e/test_store_evidence.py`.

**Cost.** A reader of version 0.1 takes such a message for an error, and asks again.

**On the way.** SQLite's progress handler is not called inside a row, so it was no use.
