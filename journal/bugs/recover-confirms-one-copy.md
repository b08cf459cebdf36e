# `recover` confirmed records that had one copy

Fixed. Found by a model testing f195e2d. The fix of [removed-addition-reads-pending](removed-addition-reads-pending.md) brought it, and 1593be0 does not have it.

**How it showed.** With room for one copy, `recover` exited with 0 and said that the file was no longer needed. Without that one copy, 2,861 saved generations read `pending`.

**Cause.** Once any slot has an addition, the others may have lost theirs. A copy that could then not be added was presumed, and the write took it for stored.

**Fix.** One who delivers presumes nothing. Nor does a reader, for a lone copy on a full disk with no sign of a loss.

**Test.** `test_recover_does_not_confirm_the_one_copy_for_which_there_is_room` in `tests/e2e/test_operating.py`.

**Later.** With two of a recovery's three files gone and the disk full, its generations read `pending`: that state looked exactly like the one above.
A `recover` that succeeds now leaves an empty file, and with that the answer is status 3. A reader that may not write at all took the lone copy for saved, and gives status 3 too
(`JobDamage.AReaderThatCannotWriteDoesNotCallALoneAdditionSaved`).
