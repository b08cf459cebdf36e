# A node on a crowded host

## The problem

With 1,000 processes on 32 cores, profiling lengthened a step by 4 to 6%, against a promise of 2. With 4,096 a step of corrin took 76 ms, and a run's start and end
took 21 s. This page has the node, its sockets and its stamps. Models made all the measurements, on virtual machines.

A node wakes 14 times in a step of graph 912, after 30 others have had its core. A chain of dependent loads, in 250 processes on four cores, shows what it then pays:

| Each load touches | ns |
| --- | --- |
| Another line of a page that it has used | 97 |
| The next private page | 342 |
| A private page 64 kB further | 448 |
| A page that all processes share, as code is | 172 |
| The same within a huge page | 38 |

So pages matter most, lines next, and instructions hardly at all. A huge page for each node would cost 2 MB a node.

## How it was measured

Variants of graph 912 ran side by side on the same four cores of a busy machine, as two runs of 68 nodes or four of 36. The figure is the CPU time of a node's step in us,
from `schedstat`, with one standard error over three to six rounds. A step takes about 750 with profiling off. At this size walks make up a third of what profiling adds,
and at 1,000 nodes next to none. Changes marked "prototype" were measured earlier, with 125 nodes on eight cores.

| Change, each on top of those above | Off | On | Kept |
| --- | --- | --- | --- |
| No census while work comes to the root (prototype) | | +1 ± 4 | Yes: with the next, 11% of a step at 128 to a core |
| Acknowledgements wait 120 ms, and timers take all their slack (prototype) | | -9 ± 2 | Yes |
| Those two, as built | | -29 ± 9 | |
| The hot heap with every line prefetched, a compact inbox, fewer readings, stamps on connected sockets | -45 ± 4 | -56 ± 3 | Yes |
| Without prefetching that heap | | -5 ± 5 | |
| The step's functions linked side by side, and their pages prefetched | | -58 ± 2 | Yes |
| Without prefetching those pages | | +5 ± 6 | So it is not done |
| Without any prefetching at a wake-up | | +33 ± 8 | |
| One line of each of the heap's pages, in place of all | | +1 ± 11 | Yes: it does not grow with what the profiler puts there |
| An event's lines fetched together, no origin copied into a send, and stamps asked for by `setsockopt` | -11 ± 3 | -9 ± 6 | Yes |

**Nearly all of that helps with profiling off too.** What profiling adds read 190 ± 7 before the heap and the linking, and 182 ± 10 after.

## The hot heap

Events, edges and accounts lay in the arenas of three threads, among cold objects. They now take their memory from 128 kB that is mapped as bits, one for each 32 bytes.
The prototype had lists by size and replaced `operator new`, which a library may not do. Lists also stay spread out after a burst, while first fit closes up again, and a bitmap needs no lock,
which matters in a forked child. A node uses 40 to 60 kB. A node with a core of its own keeps `malloc`.

The prototype had gained most from fetching every line at each wake-up. Here that cost 70 to 85 us a step and saved as much: a line in bulk takes 12 ns, and a wake-up uses one in seven.

## The order of the code

In a profile, the first function to be called in each source file had 1.5 to 2 us a step, whatever it did: `decode_exit_notice` only looks at one byte. `cmake/hot_code.txt` names the functions
of a step, and a linker script puts them together. Attributes cannot do that for the standard library's templates, and the prototype's training run would have been part of every build.
The list can go stale, which costs only speed.

## What stamps cost

By `perf` with call graphs, in us for a node's step, before these changes. It has 14 datagrams, and half a stamped one.

| Part | us | What was done |
| --- | --- | --- |
| A stamped send, over a plain one | 6.7 | It took 24 us against 11: a second, cold socket, and a route lookup. Any control message forces that lookup, even on a connected socket. Now the flags are set around a plain send. |
| Reading its stamps back | 5 | Fewer stamps were tried, as below |
| Receive stamps in the kernel, and their control message | 5.4 | The inbox is one page, and is prefetched |
| Reading the clocks, and placing a stamp | 6.2 | Nothing. See below. |
| Pairing readings, and updating brackets | 8.4 | Within a host, plain readings go five times a second. On a tree they never beat the last stamp, and off it a bracket only times mail. |
| Encoding and signing readings | 3 | The same |

Receive stamps stay on every datagram. A node that wakes has waited milliseconds for its core, and without the stamp that would count as the message's transit.
Placing them by an old reading, as the prototype did for a gain of 1 ± 4, would miss small steps of the wall clock.

Stamping only where two arrivals are close cannot work for a winner that goes in band. The brackets must be tight when the combiner compares, which is when it first learns that the two are close.

What does decide is the level. Nine edges in ten end at a leaf, but only one of the three on an arrival's way. So I stamped a leaf's edge every 300 ms and the others every 50,
which is half as many stamps in all (`alternatives/stamps_by_level.patch`). In the mesh's test the error grew by about 5%. `bench.accuracy` with 125 nodes on four cores, and a gap of 10 us:

| | The last node is alone | Error, us |
| --- | --- | --- |
| 0.4.0 | 100% of 120 | 5.2 |
| Every edge at 100 ms | 100% of 333, 99% of 316 | 5.3, 5.2 |
| By level | 99.4% of 351, 100% of 357, and 95% of 85 while the machine spoilt half the trials | 5.1, 4.9, 5.2 |

A gap of 7 us, at the edge of what can be told, was told in 47 and 43% of the trials by 0.4.0, in 38 and 48% at 100 ms, and in 34 and 42% by level.
With 1,000 nodes on 32 cores and 10 us, the last node was alone in only 84.5% of 382, with an error of 6.0 us. The old pace was not run on that machine, so the loss may not be this change's.
But its gain, about 5 us by arithmetic, was never measured either, so **it was taken out**. Every edge is stamped at 100 ms, as before.

What remains may still have widened the error a little. In five pairs of runs at 7 us it was 5.26 us against 5.20, and the gap was told in 43% of the trials against 48%, while runs of one build ranged from 34 to 51.
In one of 7,200 generations, on a busy machine, the truly last node was neither first nor in `last`. That record was not kept, and 0.4.0 had no such case in 3,600.
It was [the check that was wrong](bugs/truth-lacks-an-interrupted-return.md).

## At full size

0.4.0 against these changes together with the tracer's, on a 32-core AMD EPYC VM. Stamps were still paced by level. Each of three rounds ran `lastin replay --transport udp` for 80 steps,
with both builds and profiling on and off in random order. The graphs were drawn after the tuning, and all generations were saved. The figures are each round's slowdown in percent.

| 1,000 processes | 0.4.0 | Now | Step now against 0.4.0: off, on |
| --- | --- | --- | --- |
| Graph 4417. A control read 2.4, 0.1 and 0.4. | 3.7, 1.8, 5.4 | 4.0, 1.9, 4.7 | -3.6, -3.7 |
| Graph 7726 | 2.3, 3.3, 2.1 | 0.9, 2.0, 2.5 | -1.3, -2.0 |
| Graph 4417, four workers | 14.9, 4.3, -1.6 | 10.8, 3.7, 8.9 | -7.1, -5.2 |
| Graph 4417, as one host | -7.4, 3.2, 4.4 | 4.9, 2.0, 2.6 | -4.4, -1.4 |

**So steps are shorter, and the slowdown is not shown to be smaller.** The promise of 2% is missed. Runs this short are too noisy to show a change of one point.

corrin on 4,096 processes took 64.0, 58.2 and 63.6 ms a step with profiling, and 55.1, 49.2 and 53.6 without. The aim was 55 with it.

What is left has no large part. On 1,000 nodes, the largest additions in a profile are the copies of an origin (5 us), copying and signing bytes (6), the ring's entry (8), outliers (7),
and receive stamps with their clock readings (10). That machine lost a fifth of its time to others, so these are rough.

## The start and the end

Each node inherits the sockets of all later ones, and closed them by listing `/proc/self/fd`. The kernel made N²/2 inodes, which the launcher freed in `wait4`.
With `close_range`, the prototype's run of three steps on 4,096 nodes and eight cores fell from 38.5 s to 2.9.
On 32 cores, a profiled run of 4,096 now takes 2.2 to 3.3 s more than its steps. A run of three steps on 8,192 took 11.3 s, once, so something still grows faster than the nodes.

16,384 were not tried. Their 49,152 threads exceed those machines' `kernel.pid_max` of 32,768, and their two UDP ports each exceed Linux's default range.

## Faults on a crowded host

No fault test has over 16 nodes to a core, so only the mesh's tests lose datagrams under the longer waits. By hand, with 125 nodes on four cores: a relay that was stopped for 1.5 s was named,
with all generations saved, and a killed one ended the run in 1.7 s, with its name.

## Wrong guesses

- That a quicker node would make profiling's share smaller. It makes the step shorter, and the share larger.
- That stamps were two thirds of what is left. They are two thirds of a floor that logs and judges nothing, and a fifth of what the real tracer adds.
- That a stamped send would skip the route lookup once it used the connected socket.
