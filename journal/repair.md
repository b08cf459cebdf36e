# Repairing a collector's file

## The problem

Under SQLite 3.46, `pragma_integrity_check(1)` names a table. The resulting `SQLITE_ERROR` was taken for damage, on the
reasoning that fixed statements can only fail on a damaged file. Salvage began by deleting the previous `damaged.db` and renaming
the live file, so a kill in the middle, and then another round, removed the only copy. The statement was the trigger. The faults
were to guess at damage, and to destroy before the replacement was whole.

## What counts as damage

`SQLITE_CORRUPT`, `SQLITE_NOTADB`, a fault listed by the structure check, and rows that cannot be read back. Damage to the header's
version numbers or to the table's definition gives a plain error or a read-only file, which is why the old code was so ready to
believe it; those are now compared directly. SQLite reports a read that fails with `EIO` as corruption, so a repair looks a second
time before it begins, and tries each unreadable place twice. Other failed writes only schedule a check.

## Replacing two files at once

A database and its write-ahead log cannot be renamed together.

| Option | Why not |
| --- | --- |
| Checkpoint, then rename one file | A damaged file may refuse the checkpoint. |
| Copy the old pair aside, remove the log, rename the new file over the old | A kill between the last two leaves a valid-looking file without its newest rows. It also needs twice the room. |
| Hard links | Some file systems lack them. |
| Commit by naming the new file `repaired.db`, then roll forward (kept) | |

Readers prefer `repaired.db` while it exists, so a folder is readable at every point. The new file must pass the structure check
before the commit. So a check that is itself wrong, as it was, now changes nothing.

## Damage on all three disks

The history checker ruined a different page on each disk of a folder with 12 runs. Every entry was still whole somewhere, yet after
`verify --repair` 4 to 8 runs read `pending`, in 22 tries of 24. There were three causes.

- Salvage doubled its leap past a bad page and never looked back. It now goes over the last leap again, id by id.
- Entries whose log row was lost were never looked for. They are now, whenever a log is new to a collector or its disk has lost rows.
- A log was cut back once both peers lacked its damaged entry, though they lacked it only because they had been repaired.

| Option for the third | Why not |
| --- | --- |
| Never cut back | One flipped bit in an entry that was never saved would leave a log damaged for good. |
| Store how far the peers have been seen to reach | A sync more for each, and a folder's collectors stop before they have asked. |
| Mark a disk that has lost rows, until it has caught up (kept) | |

An emptied or restored disk bears no mark, since it looks like one that was away. A log whose own row is lost on all three disks has
no name left, and is not listed. `verify` finds it by the keys of its entries, and fails.

## Tests

`tests/store/repair_test.cpp` kills the repair before each of its disk calls in turn, and fails each with `EIO` and `ENOSPC`.
