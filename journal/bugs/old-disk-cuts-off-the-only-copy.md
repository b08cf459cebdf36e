# An empty or old disk made a collector cut off the only copy

Fixed. Found by a model reading the code.

**How it showed.** Entries were saved on two collectors. One lost its disk, and one row of the other's was damaged. That one then cut its log back to the damage, and all that followed read `pending`, though it was whole.

**Cause.** Both peers lacked the entry, which was taken for proof that it was never saved. But a peer that has not caught up from the damaged collector may have an old disk.

**Fix.** Such a peer does not count. It takes the longer log with a hole in it, and fetches what follows the hole.

**Test.** `Evidence.AnEmptyDiskDoesNotCutOffTheOnlyCopy`.

**On the way.** The first form let only one peer take the hole, and the third never caught up. Nor was anything past a hole fetched. The simulator showed both, in 6 of 6,000 seeds.

**Cost.** An entry that was never saved, whose one copy is damaged while another collector restarts, looks just the same. It used to be cut off, and now gives status 3 unless its writer sends it again.
The simulator knows which entries those are, and excuses only them, and only if another collector did restart.
