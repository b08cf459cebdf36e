# A pause before the library's MPI_Finalize

## The problem

MPICH 4.0.2 over UCX and TCP hung in `PMPI_Finalize` on several machines. On two, it had hung as often without lastin (15 jobs of 72)
as with it (14), so I had put it down to MPICH and left it. On five, the outside checker saw 6 of 6 hang with lastin and 0 of 7
without. It also saw 5 of 6 hang without lastin after a sleep and a barrier, which is how lastin's wrapper ends.

## What was tried

Five ranks on five machines, with no lastin. The work is 100 halo exchanges and allreduces.

| Before MPI_Finalize | Hung, of 6 |
| --- | --- |
| Work | 3 |
| Work, 0.3 s asleep | 4 |
| A barrier, work | 6 |
| A barrier, work, 0.3 s asleep | 2 |
| Work, a barrier | 1 |
| Work, 0.3 s asleep, an allreduce | 5 |
| Work, 0.3 s asleep, a barrier | 6 |
| The same, then 10 ms asleep for each rank number | 6 |
| The same, but 20 ms asleep on all | 0 |
| Work, a barrier, 0.3 s asleep | 0 |

The checker's guess was that ranks hang when they enter together, but staggering them did not help. My reading, not confirmed in
MPICH's source: a rank that is still in a collective answers an early rank's request to disconnect. The early one then stops
listening, and the late one's own request is never answered. The second and fourth rows do not fit that well. An earlier series
was spoilt by trials that drifted out of step, and had the 20 ms row hang once or twice in five.

So the wrapper sleeps 50 ms after its last barrier. In turn, with and without a barrier before the work:

| | Hung, of 32 |
| --- | --- |
| No lastin | 23 |
| lastin before | 24 |
| lastin with the pause | 0 |

The next outside check had 0 of 32 hang, and 0 of 8 with 30 ms added each way. With 1% of packets lost, 9 of 42 hung, and 8 of 15
without lastin. My guess is that a resent packet outlasts the pause.

With 256 ranks on 32 full machines, 6 of 43 hung, and 1 of 8 with a pause of 300 ms. In the two that were looked at, every agent had ended and every rank
was still there. Plain jobs were not tried at that size.

Not built: finalising MPI first and the profiler after. The program would then hang as often as it does alone, and the barrier
that keeps a failing rank from getting the root killed would be gone.

The pause has since been replaced by [a mend of the cause](bugs/mpich-hangs-in-finalize.md).
