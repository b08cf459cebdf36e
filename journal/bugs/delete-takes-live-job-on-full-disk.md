# `delete` took a live job whose collectors could not write their status

Fixed. Found by a model testing 535f446.

**How it showed.** With 16 KiB free the run read `open`, and was deleted.

**Cause.** A slot with an empty status was passed over, and three such slots counted as gone.

**Fix.** `store/reader/proof_of_end.h` now decides for `delete` and for repair whether a run may be alive. An empty status proves nothing, and its lock is asked for.

**Test.** `JobDamage.NothingIsDeletedOrReplacedWhileAJobsCollectorsAreOutOfSight`.

**Cost.** A job that was killed before any collector showed a status, and has no note, takes `delete --force`.
