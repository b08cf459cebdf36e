# Collectors inside the job

## The problem

A job on two hosts needed three standing collectors with local disks, which most centres do not allow. `--store` on a shared
file system was no way out. Without `flock` the launcher refused to start, without shared mappings SQLite's write-ahead log did not
open, and with both, another machine could not read the folder while it was being written.

## The options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| SQLite with no locks, and readers who ask the collectors over TCP | A login node often cannot reach compute nodes, and a reader would need the job's key. After a kill, nobody can tell that the files are safe to open. |
| The same, with readers on the files | A checkpoint overwrites pages. A client that caches some old pages and some new ones sees a tree that never existed, in which a row can be absent without any error. |
| SQLite whose log is never checkpointed | It is append-only, but keeps the 3.7 kB that it [writes for a record](storage-engine.md), and each reader reads all of it. |
| One append-only file behind `Disk` | Chosen |

So a job's collector does without an embedded engine: none of them can be read from another machine while it is written. The
collector, its rows, the quorum and the reader are the same code as before.

With one file for each run and slot, jobs need nothing from each other, and so need no lock. A run that stays on the launcher's machine, with a
local file system, keeps SQLite, which gives back the space of the small rows that it packs.

[The figures](../docs/benchmarks.md#inside-a-job): a fifth less CPU time than SQLite, the same bytes for a solver, and half as many again at 900 generations a
second. The fewer generations share a sync, the more is wasted. Compacting the file would stall all three collectors at once, and was not tried.

## What follows from having no locks

- Nobody can know that a collector has ended: its host may only be cut off. So `recover` and readers never append to its file. They leave
  entries in files of their own, which is safe since an entry has one author and never changes.
- A reader who finds one copy does not copy it, unless another file is damaged or missing. A copy by a reader is not a second collector's sync,
  and a reader of a live run would leave a file each time that it fell between two syncs.
- On a collector's own host, a frame can be read before it is synced. A mark after the sync could be lost or come late, and take back what was
  read as saved. So the reader syncs the file itself.
- A failed sync may leave a whole frame, which a reader may count. So the collector never rolls it back: it opens the file again, as a new incarnation.

## Two hosts

Running only two collectors would have given `verify`, `status` and the writer an absent slot to know about. Three run, and the two that share a
host do not count together. That took one rule more for readers: the lone collector's "I don't have that" is enough for `pending`.

## What failed

In a short job on a slow file system, a collector was let go before it had seen its file, and its peers left as soon as their own logs were
closed. `verify` then found a copy behind. A collector now stays until each peer has closed the same logs or has stopped answering.
