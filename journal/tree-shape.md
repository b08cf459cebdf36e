# Fan-in and the tree's shape

## The problem

A parent sends triggers one after another, at 5 to 8 us each here, so a wide tree is slow on the way down. Each
level adds a hop each way and a bracket's error, so a deep one is slow and blunt.

## Tried

Any fan-in can still be had with `--fan-in`. Mean step in us on 32 cores, profiled, the range of two runs in turn:

| Workload | 4 | 8 | 16 |
| --- | --- | --- | --- |
| corrin, 1,000 sleeping | 30,790-31,050 | 30,610-31,084 | 30,838-30,966 |
| corrin, 16 spinning, 4,000/s | 367-375 | 375-376 | 388-404 |
| back to back, 16 | 72-89 | 82-90 | 96-131 |
| back to back, 256 | 1,153-1,196 | 1,028-1,120 | 1,016-1,056 |

On 1,000 processes the median error bound was 3.4 us with a fan-in of 8 and 2.6 us with 32. At a 10 us gap the later
node stood alone in 97.9% and 100% of generations.

## Choice

No one number wins: 16 nodes want 4, and 256 want more. The default is the least fan-in, from 4 to 16, that reaches a
group in three levels. It is worked out for each host and for the hosts together. That gives 4 for 16 nodes and 10 for
1,000. I began with a flat 8.

Subtrees are even and contiguous, not heap-ordered, so that a subtree is one range in `lastin status` and in a tie set.
A dissemination barrier has fewer hops in a row, but no root, so its nodes could disagree on who was last. It was not built.

## Against Open MPI

At 16 processes recursive doubling has four sends in a row, and this tree two up and then seven down. That, and a
signature on every datagram, is why we lose there. At 256 and more, time went into waking sleepers, each an interrupt to
an idle core. Letting nodes that only pass messages poll in turns on shared cores took 256 processes from 1.4 to 1.8
times Open MPI's speed. On a busy machine the same polling gave whole time slices away at every hop, and a 2,000-link step
took over a second, so a node that keeps losing its core now sleeps for a while.
