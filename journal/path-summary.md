# The summary that each link carries

## The problem

A barrier that triggers once in 100,000 steps has a path longer than any ring. Its cause has to be
carried forward, in a few bytes, on a path that also serves barriers which trigger every step.

## The first design, and how it failed

A staircase of four outliers: keep one only while nothing after it is higher, so that the highest after
any point is the first one listed after it. When a fifth came, a node spared the first after each of its own
last arrivals. Nodes also used it to choose a queued op's branch, by the outliers that one branch had and the other lacked.

| Case | What went wrong |
| --- | --- |
| Five falling delays, then a queued op | One branch had evicted an old delay that the other still held, so that looked new. The chain took the wrong branch, and had no cause. |
| Falling delays on a node outside a rare barrier | The node did not know where the generation began, and evicted its cause. |
| A node 50 us slow in each of 3,000 steps | Only one run was kept, and lost to a single delay of 2 ms. |
| 1,000 barriers in turn | Each walk crossed all the others: 2,000 links a record, 25 times the run time, 490 MB, and a store of 330 MB. |

## Options, on paper

No bounded summary can give exact sums for every culprit and every window, so the question is what to guarantee.

- **Send only a pointer, and keep summaries on the nodes.** Cheapest in band. But no node knows which of its outliers some
  path still needs, so its store either grows or forgets, and the second is the fault that was to be mended.
- **One running total for each culprit; the root subtracts the previous generation's.** Exact while a total is kept. But one old
  delay makes its culprit look needed for ever, and two nodes with six ops already fill the slots.
- **Evict the step nearest in height to its neighbour.** It needs no knowledge of barriers, but can name a lesser delay and not know it.
- **Tell every node where each open generation began.** Built.

## The design

Eight outliers. When a ninth comes, two like runs of one culprit are summed if no generation began between them. Otherwise one
is evicted that is not the largest since any start, by the least excess squared over age. Least excess alone would evict a
small, steady delay before its sum could grow, and least rate alone a large one that is old. In the test, 100,000 delays of 0.5 ms among
2,000 of up to 20 ms on other nodes keep 98% of their sum or more.

With more than four starts to tell apart, runs are summed across them too, and shared out as if evenly spread. At first that could
understate: a property test with repeated culprits had a delay of 818 kept as 386. Now two are summed only if no start's share falls.

Members learn a start from the trigger. If a barrier has outsiders, its root announces the start when the previous generation
was the first or took 200 to 400 ms, or else once the new one has lasted that long. At first an outsider went by size until then, and
lost a cause, without a word, to seven larger delays just before the start. Now it takes every place in the last 0.5 s for a possible start.

If all eight are needed, one goes and the summary notes its size and place. A walk does not fold on such a summary while the
rings last, and a record whose cause could be the lost one is dropped. That takes seven or more barriers with different causes open at once,
or on an outsider eight delays in 0.5 s, each smaller than the one before.

## Queued ops

Each position on a path also has the sum of all excess before it. Two branches share their past, so the difference is what happened on one
alone, and nothing needs to be kept or decoded. The precondition is blamed if it has more, counting only what its op's previous run had not seen,
and if without that the op would have had the worker first. One random graph in 600 showed that this is not enough: the delay only
reordered a queue that was full either way, and the op that had the worker next inherited the blame. With one worker, such an op now has a second link, through
the worker, for walks that come to it that way. At seed 325 a hog was charged 25 us for keeping a worker that its own next run would have had.
So a hog now counts only if the op queued longer than it did in one of its two latest runs without one.

## Many barriers

Walks now fold where they would repeat each other, and take the cause from the summary. Two nodes, 5 generations of each of
1,000 barriers, medians on 32 idle cores:

| | Run, ms | Node 0, MB | Store, MB |
| --- | --- | --- | --- |
| Not profiled | 350 | 7 | |
| Every walk goes to its end | 8,800 | 490 | 330 |
| Four far walks through a link, and a fold at the first crossing if over 32 lie ahead | 600 | 22 | 4.2 |
| Barriers past the first 32 also share their typical waits | 550 to 610 | 20 | 4.0 |

One barrier with 5,000 generations takes 385 ms. I first blamed the rest on reports of typical waits, and then on the worker's
keeping the mutex between chores. Letting the program's thread in between them gained nothing (600 against 550 ms), and was taken out.
A profile shows about 20 us of the root's work on each folded record, in a step of 70 us that has no idle time to hide it in.

## What summing costs

On a path of 2,000 messages, a delay of 20 ms was the first cause in 98 of 100 steps, where picking the largest gave 100. In
misses on a busy machine, one node's many short stalls added up to more, and the delay came second or third in `causes`.
