# A copied store cannot be read on a file system without locks

Fixed. Found by a model testing 1593be0.

## How it showed

A store with a one-machine run and a job was copied to the tests' model of a shared file system
(tests/shared_fs), which refuses locks and shared mappings. `runs`, and `why` for the one-machine run, gave
status 3 with "database is locked". `why` for the job answered, but each of the three commands took 24 s.
docs/collectors.md says that a store is moved by copying it, that one folder can hold both kinds, and that the
file system needs no locks. No real Lustre or NFS was tried.

## Cause

`SqliteDisk` always opens in WAL mode, with locks and a mapped `-shm` file, unless the folder is read-only and
lacks those files. SQLite takes `ENOLCK` for a busy database, and waits 2 s for each disk in each poll.

## Fix

Where the folder cannot be locked, nothing can be recording into its three disks, so they are read without locks.

## Test

`test_a_store_reads_the_same_on_a_file_system_without_locks` in tests/e2e/test_operating.py.
