# Telling who holds up a job that hangs

## The problem

`status` knew only who was missing from a collective that somebody had entered. With a halo exchange before the collective, the hung rank's neighbour never enters it,
so a hung job read "running". And that knowledge travelled in heartbeats, so it was gone once the job had been killed, which is when users look.

## Options

None but the last was built. They were weighed on paper.

| Option | Against it |
| --- | --- |
| Chase each wait with probe messages, as in Chandy, Misra and Haas's deadlock detection | A message for each edge, again at each look, and a collective has an edge for each member. An absent agent swallows probes. |
| The first agent asks all others when generations cease | A job with long steps pays in each step, and one without collectives has no generations. |
| The probe publishes the requests of each `MPI_Wait` | Exact, but it adds stores to the usual path, and MPI still would not say which are complete. |
| Agents push up what they see once their own ranks and all their children are still, and readers follow the waits | It misses a hang of a part, while other ranks go on. |

The last was chosen. A turn of a healthy job compares one counter. Peers are stored as distances, so the ranks of a stencil share a few entries, and a report is
bounded by 32 stacks and 256 waits. The graph, which does grow with the ranks, is the reader's work. Its ends are the strongly connected components that no edge leaves.

## What the timeline lacked

- Failed polls write nothing, so a rank in a loop of `MPI_Test` looked like the culprit. The watchdog's samples seemed to tell the two apart, since polls put off its alarm.
  But a loop that sleeps for 10 ms between polls is sampled all the same. So a poll now stores its time.
- `MPI_Finalize` writes no entry, so ranks that had finished looked hung too. It now sets a flag.

## A wrong guess

Matching one rank's open receive with its peer's open send seemed a way to drop waits that are complete. But the two may belong to successive steps, and the ring has no
absolute counts. Such waits are therefore only "maybe", and a cycle through them is told only if every rank waits.
