# What grows with a job's communicators

**Problem.** A tester, who was a model, found that 128 hosts with a communicator each sent six times as much a host as 16, and that a step on an 8 by 8 grid stored eight times the bytes of the same sums over the world.
All figures here are simulated, at 40 steps a second, by `build/bin/sim_mpi_growth`. They leave out the start, totals and the store's own overhead, and simulated chains are shorter than real ones.

## Traffic: one survey of pauses

Every communicator's walks cross the world's collective. If that outlasts its last entry, each asked every host whether a rank had paused in it. The question about the last entry was shared already, but this one has the waiter's own times in it.

| Option | Why not, or what it does |
| --- | --- |
| Share "nobody paused", and else ask all | Exact, but where ranks sleep or cores are crowded somebody always has. |
| Share the answer for rounded times | A cause's size would be off by up to a fifth. |
| **Share who the two likeliest are, and ask their hosts** | Sizes stay exact. |

The shared question goes up the collective's tree. Its length is rounded down to one of four for each doubling, so a collective has a bounded number of them. A candidate needs a third of that time, which any one pause of half the waiter's own time has.
Of three ranks that paused about equally, the rounding may choose another two than the exact times would. That holds only from 18 hosts on, where a job with only the world also pays one more round for a pause.

| Hosts | 16 | 128 | 512 |
| --- | --- | --- | --- |
| Bytes that a host sends in a step, before | 2,666 | 9,264 | 32,443 |
| After | 2,666 | 2,385 | 2,657 |

Those are means. The host of the last rank, or of a paused one, still hears from every walk. Waits in rooted collectives still ask all.

## The store: not mended

| Sums | Hosts | Generations a step | Walked | Bytes in one copy | A night in three |
| --- | --- | --- | --- | --- | --- |
| Three over 64 ranks | 4 | 3 | 1.1 | 68 | 0.2 GB |
| An 8 by 8 grid | 4 | 17 | 4.1 | 635 | 1.6 GB |
| Three over 4,096 ranks | 32 | 3 | 1.1 | 247 | 0.6 GB |
| A 64 by 64 grid | 32 | 129 | 32.2 | 4,496 | 11.7 GB |
| One on each of 512 hosts | 512 | 513 | 513 | 40,018 | 104 GB |

The [lottery](chains-on-a-budget.md) has taken the large grid from an extrapolated 85 GB or more to 12, against an aim of 5. The small one still stores nine times the world's bytes, against an aim of three.
**The budget is each root's**, so the job's walks grow with its hosts: 32 hosts walk 32 generations a step.

A design for one budget, which was not built:

1. Each root tells the first agent, with the datagrams that it sends in a burst anyway, its claims of the last second by need, as the lottery's bins. They add up along the world's tree.
2. The first agent works out the bars for the whole job, and sends them with the fix that opens the next burst. A root draws with the higher of that and its own. Weights stay exact, since a draw knows its bar.
3. A root that hears nothing keeps the last bar. Claims that are sure stay sure, so no delay loses its name.
4. Each barrier's sample every 2 s must then be drawn too, or 128 barriers take 64 walks a second by themselves. Parts of one split could share their usual path.

Scaling a barrier's claims by its share of the ranks needs no messages, but would take the chains of a small component that has no siblings.

**That alone would miss both aims.** A walked generation takes about 70 bytes here, so 32 walks are half of the large grid's bytes. The rest is 129 rows in batches of 13, each with its own head and names: 17 bytes a row, or 5.6 GB a night.
So the batches of one root's barriers must also share their names, or the parts of a split must be stored as one log with a column for each part. Seventeen rows can hardly be stored in three times the bytes of three.

## Memory and live communicators: not mended

Both were run once on real processes, on a machine with five threads to a core.

- **16,000 live communicators**, of which two or four ranks sum over 4,000 in each step. The agent falls behind, takes 0.5 to 1.8 GB, and is killed at the end, with under a tenth of the generations saved. The version before does the same.
  Three fifths of its time is in `Walker::run`. By reading, each barrier's first generations have no baseline, so all are sure of a walk, and each walk follows thousands of the others' calls, which all waited for a core.
  The likely mending is to draw a new barrier's first walks too, where its place in the program already has many barriers.
- **256 ranks on one host.** The agent had 111 MB after 66 s, and was still growing. Each lane keeps up to 4,096 stretches and losses (`kMostKept`), which is a bound for each rank and none for the host. No run was long enough to reach it.
