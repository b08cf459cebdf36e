# A job that has lost nothing reads as damaged

Fixed. Found by a model testing f195e2d. Each gave status 3 for records or a note that were whole, and `verify --repair` did not help.
Its report calls them `old-repair-spoils-job`, `zeroed-tails-doubt-for-good` and `cut-run-file-loses-failure`.

| How it showed | Cause | Fix | Test, in `JobDamage` |
| --- | --- | --- | --- |
| A killed job that 1593be0 had repaired | That repair makes the files anew, and smaller, and leaves the old status with its size. | A status of that version is met by a smaller file that ends with a whole frame, and has as many logs and generations. | `AStatusFromBeforeARepairDoesNotCallItsFileCutShort` |
| A backup that was brought up to date after a repair | It kept the old `.status` beside the new `.size`, and the status came first. | A `.size` that tells of an end comes before a status that is stale. | The same |
| A loss of power that kept the files' new sizes, but not their last blocks | Only a short frame counted as torn. | So do zeros that begin where a frame would. | `CommitsOfWhichALossOfPowerKeptOnlyTheSizeAreNoDamage` |
| A `run` file that lost its last byte | Its copies were found by halving it. | The first is also found by decoding from the start. | `TheNoteOutlivesAChangeToItsFilesLength` |

**A regression.** The first form asked only for a whole last frame. A model then showed that emptied or older files of such a job passed for repaired ones, and
saved generations read `pending`. `ACutInAKilledJobOfTheLastReleaseDoesNotPassForItsRepair` shows it.

Likewise zeros over several commits passed for one torn write, though the first bad frame's length showed them. `ZerosThatBeginInsideACommitAreNoTornWrite` shows that.

**Cost.** If all three files of a killed job are zeroed from the very start of a commit in its last second, the loss is not seen, as with a cut there. Nothing tells that from a torn write.
A loss of power that keeps only a commit's first block in all three still gives status 3, since a lost block looks the same.
