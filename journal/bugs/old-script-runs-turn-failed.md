# old-script-runs-turn-failed

Not changed. Found by a model testing f195e2d, in one run.

**How it showed.** Healthy programs of a script that 1593be0 recorded, and that failed later, read `failed`. That release showed `ended`.

**Cause.** It gave all of a script's programs the script's note, and readers now believe a note of failure.

**Fix.** None. The changelog says it.

**Test.** None.
