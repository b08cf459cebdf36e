# A simulator whose results do not depend on its threads

## The problem

A failure must come back from its seed, and the reference night has 3.5 billion arrivals. One thread
cannot do that in an hour: even with everything in cache, a node's step costs about 6 us in the
production code.

## Windows

No datagram is faster than the link latency, so within a window of that length no node can affect
another. Two things make the result the same on any number of threads. Each node orders what happens to
it by time, kind, sender and the sender's count, never by when it was posted. And each node draws from
its own dice, while clocks and pauses are pure functions of the time.

Optimistic simulation would allow longer windows, but needs to roll a node back, and production nodes
cannot be copied. I did not build it.

Faults count from the common start, which a parallel run cannot find out without a race. So nodes boot
a second early, and node 0 is the last to call `start()`, at exactly zero.

## Where the time went

The profile is flat, and nearly all cache misses: the same steps cost 10 us a node on 64 nodes and 33 us
on 4,096. These are CPU microseconds for a node's step, with one op a step, on one thread of a busy
machine, so good only to a tenth.

| Version | 4,096 nodes | With mimalloc and huge pages |
| --- | --- | --- |
| One heap of all happenings | 32 | 19 |
| A heap for each node, nodes taken in memory order, datagrams' memory reused, no stale timers, peaks kept encoded | 23 | 18 |

I expected far more of the second row. Huge pages alone gave 5 to 17%, and jemalloc about as much as
mimalloc. The allocator is preloaded by the night's benchmark only, so that real nodes are measured
with the one that applications have. corrin's full graph, with three ops and their halos, costs three
to four times as much.

## Handing out windows

The first crew (alternatives/shared_claims/) kept one word of unclaimed shares. Any thread could take
any share, and slept after 100 us without work. That suits a busy machine, but on 32 idle cores a step
of the light night took 15.9 ms on 8 threads, 12.8 on 16 and 11.5 on 32. I blamed the number of windows.
Wrong: links of 20 us instead of 100 changed nothing. Threads fell asleep in almost every round, and
those still awake took their shares, and with them a megabyte of cache.

Now each share has a thread that stays awake for 20 ms, and the caller takes a share over only if its
thread has not turned up in 100 us. A step then took a quarter as long on 32 threads.

Neither design survives a machine with twice as many runnable threads as cores: under `nice` it got 1.6
cores and took 85 ms a step, since a thread that is descheduled inside a window stops them all.

## Can the oracle fail?

I broke the product in six ways, one line each, and ran the twelve random graphs under faults.

| Break | Graphs that caught it |
| --- | --- |
| Brackets do not age | 10 |
| A combiner blames the message that it read last | 1 |
| Ties go by estimates, not bounds | 3 |
| Wall-clock steps are ignored | 5 |
| An op is put down to its first precondition | 12 |
| Ties past the first four are forgotten | 4 |
