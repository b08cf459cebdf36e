# Routes of walks

## Problem

All of the profiler's messages took the world tree. A frozen node 0 cost a barrier of nodes 1 to 4 over half of the generations that it ran meanwhile
([the bug](bugs/lost-bystander-drops-other-barriers-records.md)).

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Go round a node once it is silent | That takes a second to know. What the node had taken by then is lost, and blocks all later records. Summaries are sent as differences, and need one order. |
| Send straight to the root | The root gets a peer for each member, and a cut between two nodes that the program never joins would fail the run. |
| The smallest known tree with both ends | Its members can be bystanders too, and the choice changes as barriers are made. |
| The barrier's own tree, and back the way that the walk came | Chosen. |

A member that is lost stops the barrier anyway, and a node on the walk's way is on the chain. Both kinds of edge exist already.
A barrier of all nodes keeps the world tree, and its messages are as before.
