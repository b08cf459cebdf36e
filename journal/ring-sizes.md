# The size of a lane's ring

**Problem.** Agents are to work in a burst every 320 ms, and a walk may come a burst later still. A solver at 50,000 sums a second writes
250,000 to 400,000 entries a second, so a ring of 65,536 lasts less than one burst.

| Option | Result |
| --- | --- |
| All 32 lanes have 262,144 entries | A segment grows from 85 MB of address space to 245. A model's prototype did this, and recorded nothing under a hard `ulimit -v` of 1.2 GB. |
| **Only the first lane does** | 5 MB more address space, and 3 MB more memory. Chosen. |
| A ring doubles when it goes round too soon | Not built. It saves the 3 MB in ranks that make few calls, but takes 1,000 page faults in the midst of the run, and readers must follow the change. |

The first lane is that of the thread that called `MPI_Init`. Another thread that makes many calls wakes the agent when half of its ring is unread, as the first does.

**Caches.** A ring is written once a lap, so it displaces the program's data at the rate at which it is written, whatever its size. Even the narrow one is about as large as a core's own cache.

**Page faults.** The wide ring is mapped in `MPI_Init`. The narrow one, which that lane no longer uses, is not, and neither are the spreads, which contiguous messages never write.
