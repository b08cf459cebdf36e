# Starting a job's collectors again, and two versions of one entry

## The problem

Two of a job's three collectors were killed, on a host that lived on. Nothing watched them, so all that followed the buffer was dropped.
A collector already survives its own restart: it takes a new incarnation and catches up. What it lacked was someone to start it.

## Who starts it

| Option | Why not, or why |
| --- | --- |
| A thread of the process that first started it | That is an agent, which may itself be killed, or the user's own program, which must not notice. It would also have to run the executable again, which an upgrade may have replaced overnight. |
| The other collectors | They are on other hosts. |
| A parent that only waits (chosen) | It serves every kind of job alike, keeps the port, and knows by `waitpid` that the file has no writer. It costs one sleeping process a collector. |

A one-machine store's collectors are the launcher's children already, so the launcher starts those again.

The warden waits 100 ms before it forks, since a batch system kills a job's processes one after another. It overwrites its own command line:
a fork would otherwise show as a second collector to `ps`, and to the agent's search for lastin's own processes.

## Two versions

A writer that takes over a log may not know what the last one had sent. Collectors passed over entries below their end, and the writer took a replica's end for an acknowledgement.

| Option | Why not, or why |
| --- | --- |
| A running hash in each extent | It would also cover what peers copy from each other, but changes the format and the protocol. Not built. |
| Compare what overlaps, and acknowledge no more than was sent (chosen) | No new field. The usual write overlaps nothing, and reads nothing more. |

Peers at first compared nothing. A collector that had been down with a lone first version came back, put the second version's later entries after it, and served the mixture.
Now each fetch overlaps by one entry, in the same request. One that both peers contradict takes back its last row, as a new incarnation, and compares again.

This is a guard, and no licence. Replicas that differ but end at the same place, or in the same entry, are not compared, and only `verify` shows them.
So a successor must still send the same bytes again.
