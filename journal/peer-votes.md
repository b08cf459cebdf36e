# A peer is late, on time, or gives no evidence

## The problem

Both recorders shared the rule that divides a delay, but each built its input in its own way. Under MPI, any rank that had
ever run the op was on time unless a late run was found. On the runtime, a peer with no run was left out. Fifteen
scripts of a model testing 535f446 showed both: one node charged for what all did, and a few slow nodes read as all.

## Options

| Option | Result |
| --- | --- |
| Leave a peer without evidence out | The runtime's old way. Whoever is left decides, and those are often the slow ones. |
| Count it as on time | The old way under MPI. 22 of 40 common delays went to rank 0 after an agent's pause. |
| Say unknown if any peer is missing | Not built. One paused node would blur every answer of the run. |
| Take both extremes | Chosen. |

## The choice

`PeerVotes` counts the three answers. What is common even if all missing peers were on time is common. What is the node's
even if all were late is the node's. The rest is unknown. So less evidence never adds to a charge, which
`PeersThatGiveNoEvidenceNeverAddToANodesCharge` checks, and one silent peer does not outvote two.

A node that did not do the work is no peer, which is not the same as giving no evidence.

Generated programs of both recorders check that the verdict is the true one however the nodes are numbered and the work
is cut. They found four more mistakes in the first version, all in sums of short runs.
