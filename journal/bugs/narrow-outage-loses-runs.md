# narrow-outage-loses-runs

Fixed. Found by a model testing the fixes after 535f446. It is what [read-outage-empties-the-store](read-outage-empties-the-store.md) left.

**How it shows.** During one short run, a one-machine store's disk gives `EIO` for the oldest tenth of each `store.db`. No byte is damaged. Afterwards no step of either earlier run can be read, since the catalogue lay there too.
`verify --repair` gives 1 and advises a backup or `delete`, though each `damaged.db` is whole.

**Cause.** `find_bad_sectors` in `src/store/collector/repair.cpp` looks at one disk, twice within milliseconds. The three files have one layout, so each collector commits a repair without the same rows.

**Fix.** A folder's collector passes over unread rows only while one of the other two files reads whole, and [holds its logs](empty-neighbour-lets-outage-take-rows.md). Standing collectors do not ask, since each is to have a disk of its own.

**Tests.** `RepairTest.ABadSectorIsMendedButNoOutageIsTakenForOne`, and `test_saved_runs_outlast_read_errors_on_the_same_few_pages_of_all_disks` in `tests/e2e/test_store_folder.py`.
