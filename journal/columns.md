# Records as columns

## The problem

A solver makes 50,000 to 500,000 generations a second, on cores that the writer and the three collectors share with it.
In format 1 each was a heap object with a chain: 660 to 910 ns in the shipper, 2,020 in each collector, and 29 bytes on
disk ([solver-records.md](solver-records.md)). The goals were 100 ns for all of that, and 8 bytes, with 4 as the aim.
The bytes were reached. The time was not: [benchmarks.md](../docs/benchmarks.md#a-solvers-columns) has both.

## How a column is stored

The data were 280,585 generations of `bench/mpi/cg.c` on 8 ranks, recorded by format 1: duration, last rank, place,
margin and the op's duration. Times were cut to 64 ns, and the last two to five significant bits. Each became its distance
from its place's mean, and then went through `alternatives/column_coders.cpp`. Figures are for one generation.

| Coder | Bytes, batches of 128 | of 4,096 | ns to encode, 128 | 4,096 | ns to decode, 4,096 |
| --- | --- | --- | --- | --- | --- |
| Varints, then zstd 1 | 3.31 | 2.10 | 150 | 29 | 15 |
| Byte planes, then zstd 1 | 3.50 | 2.12 | 131 | 27 | 12 |
| Version 1's code for numbers | 2.78 | 2.66 | 47 | 45 | 55 |
| Packed in groups of 8 | 2.71 | 2.66 | 14 | 13 | 6 |
| **Packed in groups of 16** | 2.75 | 2.69 | 12 | 11 | 7 |
| Packed in groups of 32 | 2.94 | 2.88 | 10 | 9 | 6 |

zstd was expected to win, and is 0.6 bytes smaller in large batches. Packing is within the aim all the same, takes half
the time, has no cost to start a batch, and keeps zstd out of the library that applications load.

The encoder finds the unit of a column and whether it is rounded by itself, so a producer promises nothing, and any
value survives.

Walked records keep version 1's bit coder, which beat varints with zstd by 37 bytes a record in batches of four
([batch-codec.md](batch-codec.md)). They are one generation in 200 at solver rates. So there is one encoder, a batch of only
records is one with no rows, and reading version 1 takes a few conditions and no second decoder. Text moved out of the
bit stream, and a name leaves out the start and end that it shares with the one before, since call paths are long and alike.

## Summaries

A summary names every op, so at level 0 it would hold a few kilobytes of call paths for 3 kB of rows. Where batches hold over 256
generations there is none: level 1 is made straight from the columns, and a query reads up to 16,383 rows at each end of its range.
This was decided by that arithmetic, and not built both ways.

Summaries gained each node's count of last arrivals and time on the path, for `profile`. That took a night of 4,096 nodes from 75 to
84 bytes a generation.

## Where the time goes

CPU time for a generation, the shipper's thread plus three collectors, by `fill_solver`. Medians of three alternating runs on a machine with nothing else to do.

| | 500,000 a second | 50,000 a second | Bytes | Idle |
| --- | --- | --- | --- | --- |
| Columns, with the store otherwise as it was | 133 + 413 ns | 220 + 986 ns | 3.4 | 1.9 + 7.7 ms a second |
| With the changes below | 110 + 284 | 148 + 527 | 3.8 | 2.0 + 3.8 |

These were measured in two steps, on a busy machine, so only roughly:

- While columns come by the thousand, deliveries are 360 ms or 128 KiB apart, not 80 ms. A large batch is stored as it is, where it had been written, read back,
  compressed and written again. That costs 0.4 bytes. Together: 1,720 to 1,220 ns at 50,000 a second.
- Summaries are made once a second and share a sync. The builder keeps its memory, which took gathering from 27 ns to 8. Collectors keep theirs,
  where a tenth of their time had gone to page faults. Together: 1,220 to 910 ns.
- Then a collector whose peer had nothing new asks again after a second, not a quarter. That is the idle column.

What is left is spread thinly. At 500,000 a second, gathering and encoding take 43 ns, and decoding and summarising 30 to 45 in each collector.
The rest is checksums, encryption, SQLite and the kernel, where `fdatasync` is the largest part.

Not built: a writer that sends sums with each batch, so that collectors need not decode rows. By the profile it would save about 60 ns, and
sums for 4,096 nodes would add 2.5 bytes.

**Wrong guess.** The codec was thought to be the cost. It is under half, and at 50,000 a second syncs and wake-ups outweigh all work on bytes.

## The buffer

65,536 generations are 0.13 s at 500,000 a second. A larger default would also have let the runtime hold millions of whole records. So from the
default up, 256 rows count as one record, which is about the same bytes. A smaller `--buffer-records` counts every generation, as it did.

## One delay, several barriers

Summaries are sums for one barrier, so they cannot tell that two barriers were held up by one delay.

| Option | Why not |
| --- | --- |
| Charge only the first barrier that a chain crosses | One late op can reach two barriers and cross neither, and a folded chain forgets its crossings. |
| The culprit's node marks a delay that a walk has already claimed | A delay in a path's summary is found without asking its node. |
| Keep each block's largest delays | A node that is always a little slow is then charged twice. |
| **List each block's delays by node and op id** | Chosen, until [lost-time-once.md](lost-time-once.md). It missed sums of runs, and pauses. |

A summary with over 2,048 lists none, and the query goes a level down. So a ranking over several barriers takes time by the number of causes,
and memory by those outside the longest barrier. A ranking of one barrier reads no list.

## Totals for each node

They are no barrier's, and hosts may report them by themselves, so each writer has a log of them. As a log like any other it needed no new
replication, repair or recovery. A write-once log cannot merge old windows, so their length is set when they begin: half the time so far, at least a
second, and at most 5 ms for each pair of a node and an op in the run. That bounds the bytes a second whatever the run's size. A window
that is lost or has not come yet shows as time that is not covered, never as idleness.
