# `recover` into a job's folder throws away the run's hosts

Fixed. Found by a model testing 1593be0.

**How it showed.** Every cause had `host: null` in a run whose collectors had stored nothing.

**Cause.** The `run` file left the hosts out, and additions hold entries only.

**Fix.** The `run` file keeps them, and `recover` adds them to one of version 0.1.

**Test.** `JobDamage.TheNoteAndTheHostsOutliveAFlippedBit` in `tests/store/job_damage_test.cpp`.

**Cost.** The file grows with the job's hosts.
