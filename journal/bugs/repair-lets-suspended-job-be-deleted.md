# `verify --repair` rewrote a suspended job, which `delete` then took

Fixed. Found by a model testing 535f446.

**How it showed.** On a login node that saw neither locks nor processes, repair replaced a file that was a commit behind.

**Cause.** Repair took silence for the job's end, and left a footprint that `delete` took for proof.

**Fix.** `store/reader/proof_of_end.h` now decides for `delete` and for repair whether a run may be alive.

**Test.** `JobDamage.NothingIsDeletedOrReplacedWhileAJobsCollectorsAreOutOfSight`.

**Cost.** A job that was killed whole, with no note, is repaired only where its collectors ran. Readers need no repair.
