# The chain: walked after the trigger, or carried on messages

## The problem

A record needs the path behind its last arrival. Either nodes keep rings and a walk collects the links
afterwards, or every message carries the links since the last trigger, and the root has the chain at once.

## Both, built

The product walks. `alternatives/carried_chain.patch` carries; it applies to commit `854a64e`. The patch
flatters its design: it carries one chain where a record has up to four, and handles only one barrier.

`python3 -m journal.alternatives.compare`, on 32 cores. Mean step in us: the median and range of three runs
in turn, profiled, every generation saved.

| Workload | Walked | Carried |
| --- | --- | --- |
| corrin, 1,000 sleeping | 32,016 (31,397-33,358) | 32,584 (31,965-32,829) |
| corrin, 16 spinning, 4,000/s | 380 (380-394) | 391 (386-395) |
| back to back, 16 | 80 (76-81) | 84 (80-91) |
| one path of 2,000 links round 16 nodes | 41,912 (41,199-46,750) | 134,607 (126,496-143,427) |

## Choice

Walk. I expected carrying to win at 4,000 steps a second, where it saves every walk message. It did not: walks
are done in idle time, while carried links are copied and signed on the critical path of every node, though
only one path is ever read. On short chains the two are within the noise. On a long one, carrying is quadratic.

Carrying does have one merit: no node can break a chain by dying. The product keeps that in part, in the small
summary that messages do carry (path-summary.md).

## Routes

A walk that starts at the root, or crosses a barrier, must reach any node. Sent directly, that would make the
root a peer of every node by morning. So those hops follow the world tree, and only the hop back along a message
goes directly, between nodes that are peers anyway. Walks carry ids, and the root asks for each name once.
