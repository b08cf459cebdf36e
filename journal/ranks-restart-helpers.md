# Ranks bring back their host's helpers

## The problem

A keeper, its agent and its standby start each other, so killing their process group ended the recording of a job that went on. Two of 27 storms of faults did so by chance,
since a keeper that has just taken over has no standby yet. Any further helper can be killed too. Only the ranks last as long as the job.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who keeps the helpers' files? | The ranks, as plain descriptors: each its timeline, and the lowest three more. | An unread message on a socket. Files in flight count against `ulimit -n` over all of a user's processes. With 30 for a host, 35 small jobs on a node would keep any program of that user from passing a descriptor. |
| The redo logs had 24 files | One file, in which each log has two regions that double as needed. | Interleaving the logs. The file would be 24 times the longest, which counts against `ulimit -f`. |
| The ranks' sockets | They close, and each rank connects again. | Keeping them open. A rank signals the helpers' group only while its socket is open, which proves that the number is still theirs. |
| What the first keeper learnt | One more redo log, with its build's id. | Meeting again through MPI, which the program has by then. |
| Who notices? | The watchdog, by the socket in its epoll set. It starts a thread for the rest. | The watchdog itself would miss stops and late ops meanwhile. A standing thread would cost every job. |
| When? | After a second, or at once in `MPI_Finalize`. | At once always. Whoever kills a whole job one process after another would meet new ones. |
| A rank that does not come | It is awaited until the job is ending, and then 3 s. | A fixed limit, which a stopped rank outlasts. |

A socket closes only when all three helpers are dead, and only one rank has the logs, so a log still has one author. A rank never closes a socket on which it has said hello, since the agent would name it as the first to end.
A keeper that gives up says so, and three that die without an answer end the tries.

The first version read the program's variables on that thread, since the moment seemed too short to matter. A model that tested it [crashed a rank](bugs/helpers-restart-crashes-a-rank.md).

## What it costs

One descriptor in each rank and up to three more in a host's lowest, unless the rank has used half of its limit. Killing the helpers no longer rids a job of lastin: remove `lastin-agent` first.
If a rank has ended and all helpers were killed, `MPI_Finalize` takes 3 s longer. The redo file can be about eight times its logs in length, of which only the logs take memory.

## What is left

A rank that has ended took its timeline along, so its host cannot go on. A collector that is killed together with its warden is not started again.
