# read-outage-empties-the-store

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A one-machine store's disk gave `EIO` for most pages of `store.db` during one short run, and still took writes. Afterwards all earlier runs were gone, and `verify --repair` gave 0.
The whole files lay there as `damaged.db`, which the manual says to remove once `verify` passes.

**Cause.** `check_structure` and `copy_whole_rows` in `src/store/collector/sqlite_disk.cpp` take `EIO` for damage after one immediate retry. Each collector commits a draft without those rows, and clears its loss mark once it has heard from the others, which lack them too.
[repair-replaces-unreadable-files](repair-replaces-unreadable-files.md) was fixed only for jobs' files.

**Fix.** A repair that has passed over a failed read is committed only if the file had a few bad pages before it, and the same ones afterwards. Otherwise it is tried again later.

**Tried.** A first fix refused every read error. A model that tested it gave two collectors one bad sector each, and neither ever answered again, though every row was on two disks.
Taking the rows back from `damaged.db` once it can be read was not built: it could bring back deleted runs, and runs would be missing meanwhile.

That left [narrow-outage-loses-runs](narrow-outage-loses-runs.md).

**Tests.** `RepairTest.ASpellOfFailedReadsLosesNoRow`, which puts spells of three lengths at every read, and `RepairTest.ABadSectorIsMendedButNoOutageIsTakenForOne`.
