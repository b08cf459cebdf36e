# Components, and what mending one gains

**The problem.** In a coupled job the tables held only the ranks of the barrier that steps were cut from. A rank's gain ignored a
component that ran close behind it: 1.97 s was promised where mending gave 0.22.

**Who waits for whom.** The agent could follow every wait to its peer, but that costs time on full nodes, names the coupler, and does
nothing for stored runs. It was not built. The reader has enough. What a component needs alone is the larger of its busiest rank's work
and its own time on its barrier's path. The rest is waiting for others, and is shared out by whose ops lie on that path. On MITgcm's
coupled case the ocean's wait for the atmosphere read 3.3 s and 2.1 s in two layouts, where the model's timers gave 3.35 and 2.06.

**Gains.** `tests/query/coupled_test.cpp` generates two or three components, mends the slow rank or takes a component's work away,
and runs the model again. A miss is off by over a fifth and by over 2% of the run. These are the misses of ranks' gains, in 100 seeds each:

| Rule | Side by side | In sequence | Output server |
| --- | --- | --- | --- |
| Each other component keeps its waits for a third that is off the job's path | 23 | 0 | 3 |
| It keeps them only if it waits for all of that third's work (chosen) | 4 | 0 | 3 |

The first rule is right for an ice model and an atmosphere in sequence beside a slower ocean. It passed the first ten seeds, and was
wrong wherever a component waits for the slowest only through a third. The records do not say which of the two it is; the length of the wait is the best sign.

A slow rank of another component can be missing from the steps' own path, which holds only the end of its op. So `top` also reads the
barrier of each component that holds the job up.

**A range's figures.** Totals come in windows of a second or more, which counted in proportion, so a delay outside a range raised a rank's
work inside it. Now the causes in the two windows at its ends are taken out, and those of the range put back. Time that no cause explains still counts in proportion.

## On real processes

A first test found only 48 of 77 gains near the measured one, but two of its runs that should agree differed by up to 0.3 s. `bench.mpi.gains`
sleeps in place of working, and its control agreed in 29 of 30. What was left was lastin's own:

| Error | Said, gained | Mended by |
| --- | --- | --- |
| A server's wait for its first data passed for slack. It only shrinks as the model does. | 0.12 s, 0.02 | `lead_in.h`: 0.01 s |
| The last window holds clean-up and `MPI_Finalize`, and counted in proportion, so work and waiting fell short of the period. | 0.14 s, 0.08 | Its part is what the sum lacks |
| A root that alone couples comes from another call, so its op had no peers and no standing excess. | 0.18 s, 0.44 | The busiest rank's work beyond the next one's |

The guess had been the server's last write, and was wrong. Counting a server's batches by the runs of its longest op was built and lost: a loop over
`MPI_Recv` runs that op once for each sender, and the gain still read 0.08 s. On the seeds used for this, 0 to 14, 148 of 153 gains then held. The manual's figure is of seeds 100 to 109.

One large miss is left in those: three models in a ring of messages, where one waits for all of another's work only because that waited for the slowest. lastin said
0.36 s for 1.77. Two models in sequence beside a slower one have the same critical paths, since the message that would tell them apart is never waited for.

## Waits on MITgcm

The model's timer of its coupling is not all its waiting. So two witnesses were linked into it: one around its Fortran calls, which takes in the bindings and lastin's probe, and one
inside Open MPI, under both. They differ by 0.2 to 0.3 us a call, which is 0.1 s for the two-rank atmosphere's 480,000 calls. lastin reads its clock between the two.

One error was lastin's. The atmosphere's first send waits 45 ms for the ocean's set-up. That op runs once, so it was taken out with the set-up, and a wait of 95 ms read 63.
The first step's chain now says how long it waited for other components. These are milliseconds, with each component's own `--component`, one run each on a busy machine.
The steps were 40 and 320 in all.

| Ocean's and atmosphere's ranks, hosts | Ocean: lastin | Around | Atmosphere: lastin | Around | Under | Its `waits_for` | Its coupling timer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 and 1, one | 2,624 | 2,646 | 94 | 87 | 73 | 94 | 84 |
| 2 and 1, three | 3,194 | 3,216 | 75 | 79 | 63 | 75 | 74 |
| 1 and 2, one | 275 | 279 | 903 | 1,012 | 901 | 395 | 396 |
| 1 and 2, three | 543 | 547 | 428 | 489 | 395 | 88 | 131 |

Without `--component`, the first two tables cover the ocean's steps, which begin after that first wait. The atmosphere then reads 50 and 39 ms.

### What is left of the gap

A later witness logged each Fortran call's start and end, so that it could be cut to exactly lastin's steps. Three or four ranks shared two cores of one host, which makes all waits long.
The guess was that the windows at the loop's ends were at fault. They were not: the gap lay all along the run. It is the time in `MPI_Isend`, which lastin counts as work, since it waits for nobody.

| Milliseconds, in two runs | lastin | Around all calls | Without `MPI_Isend` |
| --- | --- | --- | --- |
| Atmosphere on one rank | 1,174 and 1,048 | 1,179 and 1,044 | |
| On two: the first | 6,682 and 9,120 | 6,947 and 9,712 | 6,717 and 9,185 |
| The second | 6,870 and 9,476 | 7,058 and 9,932 | 6,905 and 9,542 |

Like for like, lastin is within 0.7%, and so was the ocean in all six runs. In the two whose posts were not timed apart, the atmosphere was 3 to 9% under the time around all calls.
A rank's 154,000 posts take 50 to 75 ms even if it keeps its core, which is most of the gap in the table before. On two ranks the model's coupling timer read 56 to 76 ms where `waits_for` read 6 to 12.
The ocean was always ready first there, and that timer takes in packing. So it cannot be matched to a tenth where the wait is short, and nothing was changed.

## An op with no peers

Until an op had a baseline, it was charged for the time that other ranks were idle, and other components always are. A healthy one-rank model got 0.77 s of 5 in the simulator,
and MITgcm's atmosphere 295 ms in the ocean's first four steps. It is now held against its own runs, if the rank makes collectives by itself or a neighbour does as much before the
same call. That leaves under 10 ms in both. Doing so for every rank was not built: serial input on rank 0 would lose its cause in the first steps.
