# read-outage-empties-the-store

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A one-machine store's disk gave `EIO` for most pages of `store.db` during one short run, and still took writes. Afterwards all earlier runs were gone, and `verify --repair` gave 0.
The whole files lay there as `damaged.db`, which the manual says to remove once `verify` passes.

**Cause.** `check_structure` and `copy_whole_rows` in `src/store/collector/sqlite_disk.cpp` take `EIO` for damage after one immediate retry. Each collector commits a draft without those rows, and clears its loss mark once it has heard from the others, which lack them too.
[repair-replaces-unreadable-files](repair-replaces-unreadable-files.md) was fixed only for jobs' files.

**Test.** `test_saved_runs_outlast_a_spell_of_read_errors` in `tests/e2e/known/test_operator.py`.
