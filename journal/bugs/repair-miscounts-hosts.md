# After a repair, a job of two hosts has copies on three

Fixed. Found by a model testing 1593be0.

**How it showed.** `runs` said so once a lost file had been rebuilt.

**Cause.** The host's name was lost with the file, and the empty name counted as a host.

**Fix.** The new file takes the name of a slot that shares its host.

**Test.** `JobDamage.ARepairKeepsTheCountOfHosts` in `tests/store/job_damage_test.cpp`.
