# `runs` says "3 on 3 hosts" for records that have two copies

Fixed. Found by a model testing 1593be0.

**How it showed.** One collector had been killed in the run's first second.

**Cause.** Each collector that knew the log was counted.

**Fix.** Only those count that hold all that is saved.

**Test.** `JobDamage.ACollectorThatWasLostEarlyIsNoCopy` in `tests/store/job_damage_test.cpp`.

**Cost.** A live run may show two copies for a moment.
