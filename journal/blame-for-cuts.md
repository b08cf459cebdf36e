# Who is named after a cut

## The problem

A node that hears nothing from a neighbour cannot tell whether that one died, the link broke, or it was cut off itself.
The first release guessed. Each datagram said how sure its sender was that it had been cut off, judged by how many of its
neighbours were silent, and the surer end took the blame.

The `splits` schedule in `tests/history` shows the result, on five hosts with two nodes each:

| Fault | The first release | Now |
| --- | --- | --- |
| The root's host is cut off from the other four for 3 s, and still reaches the collectors | `status`: `silent` is nodes 2-9, all healthy | `silent` is empty, and `unreachable` has the root's host against each of the four |
| Hosts 1 and 3 are lost at once | The stored reason is "node 0 was cut off", and node 0 was healthy | "host m0 could not reach host m1 or host m3", and what their children's hosts saw |
| Hosts 1 and 2, one below the other, are lost at once | Only node 2 is named | Both hosts |

## Why guessing cannot be mended

The two faults "the root's host is lost" and "all its neighbours' hosts are lost" lose exactly the same datagrams at the root.
Each rule that we tried only chose which of the two to get wrong.

| Rule | What it got wrong, or cost |
| --- | --- |
| A leaf takes the blame on its parent's word | That word can be old: a cut that holds datagrams delivers them later. For cuts of 1.0 to 1.2 s, 465 of 495 blames were wrong. |
| So ignore the chunks of a datagram that the cut held up | No wrong blame in 360,000 cases, but the application's bytes were thrown away, and waited up to 400 ms for a resend. |
| Under the C API, each node watches two more hosts | Two more heartbeats a node. |
| A node that hears none of several hosts names itself | A healthy root, whenever its neighbours' hosts died together. |
| The side with more hosts is right | Not built. It accuses the healthy side when most hosts lose power. |

## What is kept

One failure detector a node (`job/failure_detector.h`) notes with which peers no round trip is possible. Those observations
add up along the world tree, and go round a lost parent to the next ancestor. The only inference left is that a node is stopped if a
node on its own host gets no answer from it, since no network lies between them.

A lost host hides the hosts below it, which may be healthy or lost too. Taking their silence for loss would be wrong when only the
link to their parent is broken, so they are asked.

The price is that `RunFailed::node()` has no node to give after a cut. Giving the unreachable one would have kept the old contract,
and had job scripts drain a healthy machine on one side of every cut.

## Naming every op that failed

The first failure used to stand. Now reasons add up, and each node passes on whatever is new to it. That alone leaves a race: a node
that hears of the first failure before its own op begins never runs that op. So a node that is only told of a failure works on for
0.2 s, which is as if the news had been slow. `wait()` throws only once the node has stopped, so that all give the same text.

## What failed

Reports were first left to expire after a second. A node that had reported to its grandparent during a cut then kept the cut in
`status` after it had healed, in 10 of 12 random splits. It now withdraws its report.

## A paused sender is no slow link

A sender that is paused between stamping a message and sending it looks like a slow link, so across hosts nobody was charged. Under
ThreadSanitizer, about one `nodes` history in a hundred stopped a node at such a moment.

| Option | Why not |
| --- | --- |
| Blame the sender if the late message is a first transmission, since a cut leaves resends | A link that holds datagrams also delivers the first one first, and a healthy node would be charged. |
| Put the moment of departure in the datagram | A narrower gap stays before the system call. Under the C API the application does the sending. |
| The root asks the sender whether its tick was late meanwhile (`inband/sender_check.h`, kept) | |

Only the last was built. It costs the usual path nothing, since only delays of 200 ms or more are asked about. Ticks are 200 ms apart, so a
shorter pause at that moment still reads as a slow link.
