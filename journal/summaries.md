# Summaries for rankings and pictures

## The problem

`top` and the overview must answer within 200 ms on 864,000 generations, and in bounded memory on ten
times that. A scan that decodes no chain and prints nothing handles about two million records a second,
so it would take 0.4 s and 4 s, and move every byte over the network. The summaries' bytes count against
the 150 that a generation may take. They must also be exact: a picture that averages a spike away, or a
ranking that differs between replicas, is a wrong answer.

## Options

| Option | Why not |
| --- | --- |
| Scan at each request | Too slow, as above. |
| One running total for each barrier | Cannot answer for a range or a zoom. It changes with each entry, so replicas disagree while one is behind, and it would count entries that have only one copy. |
| Sketches, or the worst K of each block | Not exact when merged: a node that is never among a block's worst K can be the worst of the night. |
| **Exact summaries of whole, aligned blocks** | Chosen. |

These were rejected by argument, apart from the scan, which every query still falls back on.

A summary is written once its block is whole, so it is as final as its entries, and any replica's will
do. The end of a live log needs no special case: a query takes the largest blocks that fit, then smaller
ones, then entries. The tests hold every query against a scan of the records that went in.

## The sizes

Blocks hold 1,024 generations, then 16 times as many at each level. A range costs at most 15 summaries a
level and 1,023 records at each end. Each summary has 64 cells with the least, the sum and the most, so
the overview reads entries only when a bucket is under 16 generations wide.

Blame is kept by node and by op, not by pairs of them. That bounds a summary by nodes plus ops instead of
their product. A search for a pair uses the lesser of the two bounds.

Bytes a generation, from `codec_sizes`, with 4,096 nodes:

| Level | One step in 20 delayed, Zipf | Every step delayed, on any node |
| --- | --- | --- |
| 0 | 1.8 | 7.9 |
| 1 | 0.4 | 3.4 |
| 2 | 0.2 | 0.3 |

No list of slowest steps is kept. Each cell and tally knows its worst step, so a search opens blocks in
the order of the best that they could hold, and stops when none could get in. The same search serves any
limit, and the steps of one node, host or op.

## What failed

- At first a tally knew only *when* its worst step was, and `top` read that record for each row. Ten rows
  were quick, but 1,000 took 440 ms, since each read unpacks a row of entries. With the cause in the
  tally it takes 40 ms, for under a tenth more bytes.
- `top --by step` still reads each step that it prints, so 1,000 rows take about a quarter of a second.
  Rows of 16 kB instead of 64 kB took a fifth off that.
- "Always slow" first meant the cause in half of the steps. On a busy machine, corrin's slow node was the
  cause in 599 of 1,200, because a step has one cause and stalls often outweighed it. It now means a
  quarter, spread over the run.
- Excess alone cannot compare two runs: an op that got slower everywhere is typical in both. So summaries
  also keep each op's time on the critical path.
- The heat map decodes every node's tally in every column: two million of them on ten nights with a delay
  in every step, which takes about 0.4 s. Four threads for each request cut that to 0.15 s, but raised the
  server's peak memory under twelve readers from 278 to 435 MB (before its allocator's arenas were
  capped), so it stays on one.
