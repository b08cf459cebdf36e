# A follower that starts with its job may print `host: null`

Fixed. Found by a model testing 1593be0.

**How it showed.** 27 of 288 followers did, on a slow file system.

**Cause.** A job's hosts were known only from its first delivery on, and a follower keeps what it first found.

**Fix.** The `run` file has the hosts from the start.

**Test.** `JobDamage.TheNoteAndTheHostsOutliveAFlippedBit` in `tests/store/job_damage_test.cpp`.
