# Totals that outlive a kill

## The problem

A time limit is how most nights end. Windows of totals grow so that a night's stay under 30 MB, and at 4,096 ranks with 100 ops each they reach 68 minutes. A kill lost the open one.
The aim was ranks' sums to within 5 s and their ops' to within a minute, for under a tenth of a point of slowdown, and with no larger store.

## Where to keep them

| Option | Why it lost or won |
| --- | --- |
| Shorter windows | Not built. 409,600 rows a minute are 740 MB a copy in a night, and sums every 4 s about 90 MB more. A night takes 253 MB, and readers decode every window. |
| A second log, deleted later | Not built. A job's collectors only append, so the space would never come back. |
| Each agent writes a file | Not built. It spares the first agent, but standing collectors have no folder, and every host would wait for the file system. |
| Slots on the collectors, in which each piece replaces the last | Chosen |

Slots travel as entries far past the end of the log of totals, which a released collector ignores, so the protocol did not change. A job's collector keeps them in a second file, which it replaces when half is out of date.
The first agent passes pieces on unread, and they ride on the writes that each burst makes anyway. A run that ends erases them, so its store and its readers are as they were, but for one more request.

## Choices within that

- All hosts read their ranks in the same burst. Taking turns would hold up the job once for each host.
- They take turns only in sending their ops, over 10 s. A snapshot has slots of its own and counts once it is whole, since ranks whose ops end at different times would look unequal if the program's phase changed.
- Times are rounded to 2^-17 of the window, and not 2^-21. That is far below the 0.02% of a run that a ranking shows.
- A job's collector syncs them with the sums, every 3 s, after it has replied. Ops count only once newer sums are there, so they lose nothing by waiting.
- A piece never overtakes the window that it replaces. Otherwise a kill just after a window's end would lose all of it.

## What it costs

No machine was at hand for 4,096 real ranks, so the parts were measured apart, on four cores of a busy machine. One host ran 128 real ranks of 100 ops.
Then four hosts in network namespaces sent made-up pieces for 32 such hosts through the real agents, shipper and collectors, for 90 s, beside a job that sent none. A host's piece was 0.85 kB of sums or 37 kB of ops.

| Part | CPU, in ms a second |
| --- | --- |
| Each host, all at once: 0.6 to 0.8 ms for sums, and 2.1 to 3.2 ms with ops | 0.26 |
| The first agent's receiving | Lost in the noise of 0.5 |
| The shipper | 0.23 |
| Each collector, with a sync in every burst that brought a piece | 0.44 to 0.70 |

If none of that overlaps it is 1.0 to 1.3 ms a second, which is at or just over the aim. The collectors now sync about a third as often, which has not been measured. Nor has the slowdown itself.
Each collector's second file had 4.7 MB after 134 s, and is bounded by twice what is live. Hosts with few ranks cost more in all, since each piece repeats its ops' names.
