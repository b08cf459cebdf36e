# A job that has lost nothing reads as damaged

Fixed. Found by a model testing f195e2d. Each gave status 3 for records or a note that were whole, and `verify --repair` did not help.

| How it showed | Cause | Fix | Test, in `JobDamage` |
| --- | --- | --- | --- |
| A killed job that 1593be0 had repaired | That repair makes the files anew, and smaller, and leaves the old status with its size. | A status of that version says nothing against a file that ends with a whole frame. | `AStatusFromBeforeARepairDoesNotCallItsFileCutShort` |
| A backup that was brought up to date after a repair | It kept the old `.status` beside the new `.size`, and the status came first. | A `.size` that tells of an end comes before a status that is stale. | The same |
| A loss of power that kept the files' new sizes, but not their last blocks | Only a short frame counted as torn. | So does one whose last block is zeros. | `CommitsOfWhichALossOfPowerKeptOnlyTheSizeAreNoDamage` |
| A `run` file that lost its last byte | Its copies were found by halving it. | The first is also found by decoding from the start. | `TheNoteOutlivesAChangeToItsFilesLength` |

**Cost.** If all three files of a killed job of 1593be0 are cut exactly between commits, or the last second's commits of any killed job are zeroed in all three, the loss is not seen.
Nothing tells those from a repair, and from a torn write.
