# One machine's collectors that kept dying stayed dead for a minute

Fixed. Found by a model that killed collectors in a loop under `lastin mpi`.

**How it showed.** After 7 s of kills nothing was saved for the job's remaining 17 s, and half of its generations were left in a file.

**Cause.** After eight quick deaths a collector waits for the launcher's next tick. Around `mpirun` that comes once a minute, so that the launcher takes no rank's core.

**Fix.** The launcher ticks ten times a second for as long as a collector is dead.

**Test.** `test_collectors_of_one_machine_that_keep_dying_are_back_within_five_seconds`.
