# The storage engine

## The problem

A collector needs an ordered map with durable transactions. It must take 200,000 records a second, keep a
generation in 150 bytes although each sync brings only four, let other processes read it while it is written, open
cold and read-only in a few milliseconds, and outlive flipped bits.

The last three ruled out the log-structured engines without a trial: LevelDB lets only one process in, and
RocksDB replays its log at each open and would be the largest library in a program that is started a thousand
times at once. That left SQLite and LMDB.

## What was tried

Both sit behind `Disk`, under the same rows and checksums, and were given batches of the synthetic night. Barriers
were drawn so that the n-th got 1/n of the first's share. `alternatives/lmdb_disk.cpp` has LMDB's side and the
comparison. The machine was busy with other work, so times can be compared only within a pair, and roughly.

| Traffic, for each sync | Engine | Records/s | Sync p99, ms | Bytes kept a record | Bytes written a record | Read p99, us |
| --- | --- | --- | --- | --- | --- | --- |
| 1 barrier, one batch of 4 | SQLite | 3,749 | 6.7 | 72 | 3,684 | 118 |
| | LMDB | 3,922 | 8.0 | 76 | 3,323 | 242 |
| 1,000 barriers, 200 batches of 4 | SQLite | 54,802 | 47.6 | 121 | 2,874 | 138 |
| | LMDB | 62,317 | 28.4 | 114 | 1,115 | 85 |
| 10 barriers, 16 batches of 256 | SQLite | 603,785 | 28.8 | 57 | 184 | 169 |
| | LMDB | 441,013 | 17.6 | 58 | 103 | 128 |

Then 20 random bits of a small store were flipped, 500 times over, and each copy was opened, read and written.

| Engine | Damage reported | Crashed or hung |
| --- | --- | --- |
| SQLite | 500 | 0 |
| LMDB | 476 | 24 |

## The choice

SQLite. Speed and size are a draw, and LMDB writes less, since it has no log. But it trusts its pages, and a
collector that crashes on its own disk crashes again at each start, as does any reader of the folder. SQLite
returns an error, after which the whole rows can be copied out.

## What mattered more than the engine

- **Packing.** A row for each batch of four would cost its key twice and compress badly. Replacing 64 KiB of
  small rows by one compressed row brings a generation to about 75 bytes, and a read unpacks one row.
- **No checksums in either.** A flipped bit in an index can hide a row without any error. So each row's checksum
  covers its key, the log's own row says how far entries must exist, and a running collector checks each answer
  against the catalogue in its memory.

## Wrong guesses

- That a visible commit is a synced one. After `kill -9`, SQLite recovers frames that were written and never synced.
  A collector now checkpoints, which syncs the log, before it vouches for anything.
- That checksums on rows were enough. One run of the bit-flip test passed `verify` and showed damage seconds later:
  a flipped key in the index had misplaced rows that were written after the repair. A collector now checks the
  engine's structure at its start (up to 128 MB) and after any repair, and rebuilds the file if that fails.
- That the default checkpoint, at 4 MB, was harmless. After a crash the first reader reads all three logs, which is
  twelve times what a cold `why` may read. A quiet collector now checkpoints at 200 kB.
- That deleting a run could be one transaction. A night took over a second, on all three collectors at once, and
  held up every writer. It is now erased a megabyte at a time.
- That `PRAGMA auto_vacuum` only reads once it is set. It writes, so a collector could not start on a full disk.
