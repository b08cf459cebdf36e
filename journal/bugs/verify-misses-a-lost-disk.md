# `verify` counts a copy whose files are gone

Fixed. Found by a model testing 1593be0.

## How it showed

Three standing collectors held a run of 300 generations, and nothing was recording. One's folder was removed,
and another's `store.db` was overwritten with zeros. For the 9 s that it was watched, `verify` printed "3 of 3
copies whole and alike" and exited with 0, and nothing was fetched again. One copy was left on disk.

## Cause

Queries use connections that stay open (`views_` in src/store/collector/daemon_instance.cpp). They read the
removed file through its descriptor, and a small run from SQLite's page cache, which only a commit makes
stale. `SqliteDisk::moved()` is asked only at a commit, and an idle collector makes none.

## Fix

Each query first checks that the file still has its name, and drops SQLite's cache if the file has been written. A
collector whose file is gone starts again and catches up.

## Test

`test_verify_notices_that_an_idle_collectors_folder_is_gone` in tests/e2e/test_operating.py.
