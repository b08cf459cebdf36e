# What tracing an op touches

## Problem

On 1,000 processes and 32 cores, profiling cost 4 to 6% of a step. The prototypes' figures, which models measured, left a part of that unexplained, and the root was suspected.
So parts were left out one after another at full size (`alternatives/parts_left_out.patch`, which applies to 4d788289), on graph 8830, in six rounds of 100 steps. The machine's host took a fifth of its time, so step times say little, and these are CPU times in us a step.

| Left out | A node | Node 0 | From the last arrival to node 0's next op | To the mean node's |
| --- | --- | --- | --- | --- |
| Nothing | 1,187 | 3,473 | 760 | 2,585 |
| Questions to peers | 1,202 | 3,016 | 778 | 2,601 |
| Walks and records too | 1,183 | 2,373 | 823 | 2,627 |
| Outliers too | 1,141 | 2,308 | 772 | 2,444 |
| The ring, judging and histograms too | 1,066 | 1,936 | 729 | 2,344 |
| Stamps too | 1,041 | 1,912 | 720 | 2,242 |
| All, with `--profile off` | 1,024 | 1,665 | 716 | 2,200 |

The root does release in time, and its 1.1 ms for records is a thousandth of the machine. The cost is on every node, and by `perf` it is waiting for memory: a node wakes with cold caches, and each further page costs it 0.3 to 1 us.

## Options

| Option | Found |
| --- | --- |
| Log a line for each op, and replay the log through the tracer later | The prototype. It saved 11 ± 3 us, but judged each op twice, since a message must carry the running excess at once. It needed a second tracer for rare barriers, missed a delay among several barriers, and could lose one when a barrier turned rare. |
| Carry no outliers while the last trigger is near, since a walk will find them | Not built. A path can leave the steps for a long op, and the rings behind it are then overwritten. |
| **One tracer, whose op appends one entry and touches nothing else that is cold** | Below. |

## Choice

What an op must decide at once is its excess and its branch. Everything else is either left for later, or lies where the node looks anyway.

- A gauge in the op's kind holds the baseline, and counts down to the next run that a histogram takes. The root sets the stride from how many runs it gets: up to 128, and only with 64 nodes or more. Totals stay exact.
- The profiler, its workers' last ops and the combiner's state are in the hot heap. Its timers share one line.
- After [parking](outliers-at-root.md) a path has few outliers. Those are in the hot heap while events pass them on, and a ring's entry holds a copy in itself. Entries grow from 152 to 256 bytes.
- Recent mail is gathered in sixteens, and long runs are evicted 32 at a time.
- The kind, the entry and the worker's state are fetched together, as soon as the op's body returns.

The rules of judging are unchanged, so there is no fallback, and no program loses the gain.

## What is left

The same at full size afterwards, in eight rounds, together with parking, the hot heap and cheaper stamps ([crowded-hosts.md](crowded-hosts.md)). The host took up to a quarter of the time in five rounds, so a node's figures are good only to about 20 us.

| Left out | A node | Node 0 |
| --- | --- | --- |
| Nothing | 780 | 2,211 |
| Questions to peers | 804 | 1,976 |
| Walks and records too | 778 | 1,495 |
| Outliers, the ring, judging and histograms too | 770 | 1,313 |
| Stamps too | 756 | 1,302 |
| All, with `--profile off` | 732 | 1,123 |

So profiling adds about 50 us where it added 163, on a baseline that fell by over a quarter. A step's slowdown is still not under 2%: fresh graphs read 0.9 to 4.7%, with controls of up to 2.4.
The changes above were not timed one by one. By `perf` on 66 processes and four busy cores, they and those of crowded-hosts.md together took the added time from 147 us to 104, in one run each.

The rest is spread thin. In that profile the largest items are copying origins into events (7 us), fetching the op's footprint (4), and the longer datagrams (6). With no ring and no stamps, about 24 us remain at full size:
the tree's record, the clock readings, and the origins that events and mail carry. An origin is 136 bytes, and 80 look possible.

Two wrong guesses: I expected the hot heap alone to hide the profiler's cost, and it did not while outliers lay outside it. And I expected one miss a wake-up, but the profile also shows misses after each send, probably since the receiver then takes the core.

## Walks and questions

Datagrams a step, on 125 processes and four busy cores, in runs of 200 steps of the same graph. With profiling off there are 1,518. A record there has 3.5 causes.

| | Added |
| --- | --- |
| Each cause asks twelve peers of its own | 158, 201 |
| **A record's causes ask the same twelve** | 113, 130 |
| No questions | 34 |
| No questions, and walks start every 160 ms in place of 40 | 33 |
| No walks | 21 |

So a slower beat for walks gains nothing, and it would cut by four the rate of ops that the rings can hold. I had expected it to matter most.
What is left is one round of questions for each record, about 90 datagrams whatever the number of nodes. Among 1,000 that is 0.7% of all.
Asking about several records at once would save perhaps two thirds of them. That was not built: records are judged one at a time, and their timeouts and their memory of silent peers rest on that.

Reports of a thinned series come at three times its age, not one and a half, until they are two seconds apart. That was not timed alone.
