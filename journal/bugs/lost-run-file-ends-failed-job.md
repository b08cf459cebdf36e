# A failed job read `ended` after the loss of its file `run`

Fixed. Found by a model testing 535f446.

**How it showed.** A job that failed after `MPI_Finalize` gave status 3 without that file, and read `ended` after a repair.

**Cause.** Both copies of the launcher's note were in that file.

**Fix.** A run with a note has a spare file, which is read if `run` is lost, and from which repair makes it again.

**Test.** `JobDamage.TheNoteOutlivesItsFile`.

**Cost.** One more small file and sync at a job's end. Jobs of earlier versions have no spare.
