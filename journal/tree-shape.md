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
group in three levels. It is worked out for each host. That gives 4 for 16 nodes and 10 for
1,000. I began with a flat 8.

Subtrees are even and contiguous, not heap-ordered, so that a subtree is one range in `lastin status` and in a tie set.
A dissemination barrier has fewer hops in a row, but no root, so its nodes could disagree on who was last. It was not built.

## Between hosts

At first the same rule held between hosts, and gave 32 of them three levels. Here are 4,096 processes on 32 machines whose round trip takes 2.1 ms, in two runs each of 250 steps,
timed by `bench.op_logs`. In the second runs the hypervisor took up to 20% of one machine.

| Tree | Median step, ms | From the last arrival to the median node's op | To the last node's |
| --- | --- | --- | --- |
| Fan-in 4 between hosts, 5 on each | 22.3, 27.2 | 8.1, 8.9 | 12.6, 17.2 |
| Flat between hosts | 18.8, 21.4 | 4.2, 4.4 | 7.8, 9.8 |
| And triggers go to other hosts first: chosen | 19.0, 21.4 | 4.0, 4.3 | 8.1, 10.1 |
| The same with profiling off | 18.4, 18.2 | 3.9, 3.8 | 7.3, 7.4 |
| Fan-in 12 on each host | 18.9, 20.0 | 3.8, 3.8 | 8.0, 7.9 |
| Fan-in 3 on each host | 18.8, 19.5 | 4.0, 4.1 | 8.1, 9.0 |

So hosts now get as few levels as 32 children allow. For 128 spinning nodes on 19 machines that made the step 17% shorter. On a quick network it can lose: at 6 us a send,
32 hosts in one level take 125 us more to send to than in three, and save four hops. That is even at 30 us a hop. This is reckoned, not measured.
Choosing by the measured round trip was not built: all nodes must agree on the tree before they talk, and it would gain about 0.1 ms at best.

The shape on a host hardly matters here, and stays. Of the 4 ms, one round trip is the network's. The rest is the way up and down two hosts, with 16 processes to a core.

## Against Open MPI

At 16 processes recursive doubling has four sends in a row, and this tree two up and then seven down. That, and a
signature on every datagram, is why we lose there. At 256 and more, time went into waking sleepers, each an interrupt to
an idle core. Letting nodes that only pass messages poll in turns on shared cores took 256 processes from 1.4 to 1.8
times Open MPI's speed. On a busy machine the same polling gave whole time slices away at every hop, and a 2,000-link step
took over a second, so a node that keeps losing its core now sleeps for a while.
