# The runtime against the last release

A model read the changes from 1593be0 to f195e2d in the task runtime, the C API, `lastin run` and the readers, and ran the same
programs on both installed builds, as real processes on four cores. Each find repeated, and did not show with its trigger left out.
The causes were read in the code. The finds went to their fixers at once, and this page does not say which were mended.

## Finds

1593be0 passes the first seven.

| What happens at f195e2d | Passes with | Cause |
| --- | --- | --- |
| Four nodes of twelve all run radiation in every tenth step, and the next op queues behind it. In 38 of 39 such steps one of them is charged all 30 ms, and they lead `top`. | Every fifth step | `PeerCheck` never gives an occasional op the scope `all`, whatever the other runners answer. |
| Steps take 10 ms, and 50 ms with output. A node that reads ahead is 70 ms late, and a step takes 40 ms. None of five such steps has a cause. | No output steps | `AbsorbedDelays` takes any length that a sixteenth of the generations reach for ordinary. |
| A balanced stencil on the program's own thread waits for four halos, works, and waits once more. 300 healthy steps have over 300 causes of 4 ms or more, most on one node or another. On a line, the end nodes are blamed. | Two neighbours each | A place counts waits only up to three, and by their number, so work shares one with empty stretches. |
| `profile --by node` over ten steps shows the work of steps that came seconds later, and 4% of the run's work is missing. | No stall late in the run, for the ten steps | `node_times` moves back all that a window holds beyond its length. A wait is booked for both the worker and `(main)`, so this adds up, to 5% of the run. |
| In a pipeline, all nodes are slow in one step, and one alone four steps later. For 10 of 15 such delays "all nodes did alike". | No common delay | A sum of runs has the scope of its worst run. |
| All nodes are slow for 19 steps, and the one that is mostly last has a delay of its own too. A seldom barrier charges it the whole spell, and `top` twice what it lost. | No delay of its own | The same |
| Nodes exit with 0 on SIGTERM. The run reads `incomplete`, "the last records did not reach the store", and nothing tells of the signal. | Status 1 | `Supervisor::outcome` drops the signal's sentence. |
| A run on one machine is stopped whole. 13 of 60 stops read "a slow message between hosts". 1593be0 blamed a node. | No stop | A message can now have the scope `all`, which the record's coder stores as `link`. |
| Over 100 to 130 steps, `all_standing_ns` is 1.2 to 1.6 times the truth, in both builds. | The whole run | It sums whole windows. |

## What held

| Tried | Result |
| --- | --- |
| 25 shapes of program, six of them on the C API, each with six delays and again with a slow node | As at 1593be0 or better, but for the two that wait for several ops in a row (the third find). Those that work on their own thread are much better. |
| 590 simulated workloads on both builds, healthy, with delays and with a slow node | 44 had a worse row, and the larger ones that were read are the finds above. In 12 of the 160 that had seldom ops, a healthy run charged nodes. |
| 7 programs with two transports, and six stops each of one, two, half or all of ten nodes | Every generation was saved, and only stopped nodes were charged. |
| 8 random task graphs on one to four hosts with pauses, cuts, loss and a kill; 25 random trees on the C API | No wrong sum, winner or mail, and no hang |
| 10,061 checks of `serve` and the exports against `list`, on 12,000 simulated steps of 128 nodes | None differed. |
| 32 uses of `lastin run`: variables, arguments, signals, limits, both `mpirun`s, 200 nodes | As documented, but for the seventh find |
| The C API's records on twelve tied nodes with many delays | 304 bytes at most, of 636 |

## Leads

- If all nodes of a stencil lose 40 ms alike on their own thread, one may be charged. The others seem to be taken for having polled for its halo.
- In a pipeline, a pause of five nodes for 0.9 s was once named again, as the first cause of a step that another node held up. 1593be0 repeats such pauses too.
- With two workers, a delay of 40 ms that shifted a barrier by 34 ms is charged 26 ms, where it was 66. This was only simulated.
- Ctrl-C takes the whole `--grace` if a wrapper script has a helper in the background, since that ignores SIGINT.
- Processes that a node leaves in a group of their own, as under `timeout`, are now killed at a clean end.
- Not tried: the viewer in a browser, the readers' speed on a six-hour run, a terminal, and `--hosts` beyond the random task graphs.
