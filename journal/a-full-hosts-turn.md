# What a turn reads of each rank

`sim_mpi_host` runs the real agent of one host under a halo model. The ranks are written from another core, and the agent's caches are swept before each wake-up. It leaves out system calls and the shipper.

Percent of a core for 128 ranks, with 20 planted delays a second, in single runs on a busy machine:

| Model | Turns every 40 ms, and all walked | With bursts, [routine stretches](routine-stretches.md) and short surveys | And walks on a budget |
| --- | --- | --- | --- |
| 40 sums a second, of one op | 1.8 to 2.4 | 0.44 | 0.47 |
| 400, with ops of 0.22 ms | 7.2 | 4.0 | 1.3 |
| 400, with ops of 0.6 ms | 10.4 | 2.3 | 1.1 |
| 400, and one op in 20 up to five times as long | 27 to 30 | 4.1 | 2.2 |
| 4,000 | | | 1.75 |

At 400 sums, 24 ranks took 0.85 and 256 took 2.0. The floor for 128 is about 0.2. At 400 sums a fifth of what is left is the search of peers' rings, a tenth the arrivals, and a seventh what is read of every rank in each turn. Most of the rest is in walks.
That last part is about 4 us for a rank, since the heads of its rings lie in 13 pages.

| Tried | Result |
| --- | --- |
| Passing over calls that are no longer timed in a loop of its own | Kept, but not timed alone. At first it decoded a solver's generations twice, which the count of instructions caught. |
| The baselines of new ops first | Kept. With long turns, a round of 1,000 ops on 128 ranks takes most of a minute. |
| Mapping the rings in the agent during `MPI_Init` | Kept, but not timed. |
| Fetching all ranks' heads together, no longer fetching their new entries, and sampling known ops on 32 ranks | 0.44 to 0.46, against 0.45 to 0.52. The time only moved to the fetches. See `alternatives/fetched-heads-and-fewer-samples.patch`. |

**Not built.** All of a rank's heads in one page would save about 0.1 at 128 ranks, but a ring would no longer be one object.
An index by time, which each rank would write, would save one miss in three of a search, and cost the rank a cold line.
The ranks already do their share of the rest: they keep their totals and latest lengths, and sort their long stretches.
