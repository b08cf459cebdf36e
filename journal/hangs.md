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

## A hang of a part

One call that succeeded anywhere, as in a second component or a heartbeat thread, hid every hang.

| Option | Against it |
| --- | --- |
| Judge each component by itself | Agents do not know the components, which readers derive. It does nothing for threads. |
| Report every rank that has been still for a second | A coupled model or an output server waits that long in every cycle, so a healthy job would send and save reports all night. |
| The first agent follows the waits, and saves only true hangs | Its work grows with the ranks. |
| Report each rank whose stillness has no two precedents at that place | A hang in a wait that is often long is told only after twice that length. |

The last was built. The precedents are the long stretches that the agent keeps anyway. A mean would not do: a server's receive is quick a hundred times, and then long once.
Readers drop a report whose waits all lead to ranks that go on.

A rank used to be judged by any thread that waited. So a hung rank with a listener in `MPI_Recv` read as waiting. It is now judged by the thread that makes most collectives.

Once, under load, a killed job's last report had lost the stack that `status` had shown. Either the dying process could not be unwound, or a helper's samples had
overwritten the main thread's. Neither was reproduced. A rank that has not moved now keeps its last stack.

## Naps, idle servers and a second hang

A failed poll shows only that nothing had come by then. A server that slept for 2 s between polls read as part of a deadlock, though its message had been sent meanwhile.
Counting only young polls would make a real deadlock with such a rank come and go, and its idle time a hang. So a poll older than half a second is saved with its time,
in a field that such a wait did not use, and the reader drops the wait if any rank has made a call since.
The latest poll would not do: Open MPI's `MPI_Iprobe` failed once more after the message had been sent. So it is the one before.

A server that waits for a file makes the same calls as one that hangs. The answer says so. `watch` compared only times, so that answer hid a later hang. It now keeps the ranks that it has named.

## Deaths, kills and regions

The watch used to stop at the first rank's death, so that a kill could not spoil the saved hang. Then a job that waited for a dead rank read `running` for good.
Both must hold: the watch goes on, and a kill replaces nothing. These ways were thought through, and only the last was built.

| Way | Why not |
| --- | --- |
| Each agent freezes a rank's place when it dies or finalizes | A dead waiter's old wait makes a false deadlock once the others have gone on. A rank that rightly finalizes after its output stays a holder. |
| Readers look back through the log's pieces | Each `status` reads the whole hang, and agents must still not withdraw it. |
| Agents report the present, and the first one decides what to save (`saved_stall.h`) | Kept. A rank that goes on is missing from the reports for a second, so "nobody went on" needs no clock. |

For 1.5 s after the first death the watch makes no new look. Open MPI's launcher takes one second to signal the rest, and a plain crash should keep no hang.

A region's edge was progress, since it is an entry. An agent could scan back to the latest call, but a tight loop laps the ring in milliseconds. So the probe keeps that call's time.
