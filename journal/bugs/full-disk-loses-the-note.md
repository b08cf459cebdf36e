# A job that failed on a full disk read `ended`

Fixed. Found by a model testing f195e2d.

**How it showed.** A job's disk filled, and the job exited with 7. After `recover` it read `ended`.

**Cause.** The launcher's note first names the logs that wait in a file. That needs room, so the note itself was never written.

**Fix.** A note of a failure is written all the same. One of success is not: without those names the run could read `ended` with its records in a file.

**Test.** `JobDamage.ANoteOfFailureIsKeptThoughItsLogsFindNoRoom`.
