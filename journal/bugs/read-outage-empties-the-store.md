# read-outage-empties-the-store

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A one-machine store's disk gave `EIO` for most pages of `store.db` during one short run, and still took writes. Afterwards all earlier runs were gone, and `verify --repair` gave 0.
The whole files lay there as `damaged.db`, which the manual says to remove once `verify` passes.

**Cause.** `check_structure` and `copy_whole_rows` in `src/store/collector/sqlite_disk.cpp` take `EIO` for damage after one immediate retry. Each collector commits a draft without those rows, and clears its loss mark once it has heard from the others, which lack them too.
[repair-replaces-unreadable-files](repair-replaces-unreadable-files.md) was fixed only for jobs' files.

**Fix.** A connection that reads asks SQLite for the errno of its file and its log, and any failed call makes a fault no damage. So a repair ends there, and is tried again later. The second try at opening is gone.

**Cost.** A bad sector is no longer repaired unasked. That collector stays away until its file is moved, as for a job's files.

**Test.** `RepairTest.ASpellOfFailedReadsLosesNoRow`, which puts spells of three lengths at every read.
