# old-script-runs-turn-failed

Fixed. Found by a model testing f195e2d, in one run.

**How it showed.** Healthy programs of a script that 1593be0 recorded, and that failed later, read `failed`. That release showed `ended`.

**Cause.** It gave all of a script's programs the script's note, and readers now believe a note of failure.

**Fix.** A note has no version, but a run's batches do. If they are of version 1, `runs` and `barriers` do not hold a note against a log that closed in good order.

**Test.** `Catalog.AScriptsLaterFailureIsNotHeldAgainstARunOfTheFirstVersion`.
