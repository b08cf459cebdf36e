# The C API: whose tree, whose clock, whose memory

## The problem

Another runtime has its own threads, transport and barrier tree, and should get the same records as
ours. The tree logic existed, but `Combiner` and `Relay` sent their own messages, and the code that
joined them to the recorder was tied to our events.

## Sharing the tree logic

| Option | Outcome |
| --- | --- |
| Expose `Contest` and let the runtime fold records itself | Not built. It needs no declared tree, but ties beyond four and `lastin status` both need to know each node's children, and holding times would have been measured a second time. |
| Let our combiner count, and hand back a record from the call that completes the count | Not built. With several threads, our count and the runtime's can complete on different ones. The time until the runtime really sends would also look like a slow message. |
| Our combiner counts, but passes a generation on when told to | Chosen. |

The barrier was split into `Junction` (combiner, relay, missing arrivals, recorder) and a small subclass for
our events. The C API is a second subclass. Its `Post`, the `Courier`, turns arrivals and triggers
into bytes for the runtime to carry, and sends everything else by our own mesh. So the records in a
foreign tree are our own wire messages, and the second count catches a runtime's mistakes.

## When a message came

The first design took the time of the call when the runtime gave none. That is wrong for the most
common simple runtime, which reads a message only when it needs it. Both rules were run on
`tests/capi/lazy_nodes.cpp`: five single-threaded nodes, with one op 400 ms late in each of four
steps. The losing rule is that file with `lastin_now_ns()` in place of `LASTIN_TIME_UNKNOWN`.

| Delayed op | Time of the read | Taken to come at once |
| --- | --- | --- |
| On the root, before it reads its child | wrong: a slow message from node 2 | right |
| On a leaf, before it reads a message | wrong: a slow message from node 1 | right |
| On that message's sender | wrong: a slow message from node 1 | right |
| On the leaf that its parent reads last | right | right |

So an unknown time now means the sending time, moved onto the local clock. The price is that a
message which really is slow shows as a stall of its receiver. A runtime with stamps can do better
by passing them.

That move needs both sides of a bracket. The runtime's messages may go one way only, and have no
kernel stamps, so the first record from a peer makes our own mesh keep a heartbeat with it.

## A reading thread that was stopped

The manual let a thread that does nothing but read date the messages. The outside checker paused such a node, and its
healthy child's message was blamed: the thread stops with its process. `examples/threads`, stopped twelve times for 1.2 s:

| Rule | Stops blamed on the right node |
| --- | --- |
| The thread's time | 4 of 12 |
| `LASTIN_TIME_UNKNOWN` | 12 of 12, but a slow message is never named |
| The thread's time, moved back to the start of a stop that lastin's own thread noticed | 12 of 12 |

The last is kept, since a runtime that follows the manual must get the right answer. It costs 100 wake-ups a second
on each node.

## Events without ownership

An op's origin holds shared pointers. Counted handles would make every C caller free each event on
every path. Numbers into a bounded table would expire while a task sits in a long queue, and so lose
the chain just when it matters. Neither was built. An event is the origin written out into 512
bytes, with a check word that catches memory that was never filled in. It costs an encoding for each
op.
