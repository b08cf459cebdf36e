# Every wait on the application's threads

## The problem

A silent store, a stopped helper and a dead name server each held all ranks in `MPI_Init`, for a minute or for good. Each wait had its own limit, or none.
The rule now: a wait for anything that the job does not need alone has a limit, past which all ranks go on unprofiled together. A wait for another rank has none,
since that rank is itself within a limit or still at work. No limit counts the time in which the waiter was suspended.

## The waits

The patience is 10 s, and 10 ms for each rank, up to a minute (`start_patience_ms`).

| When | For | Limit | Then |
| --- | --- | --- | --- |
| Before the job | The key file, and the store's first answer | 10 s each | The job runs unprofiled |
| | Local collectors, and the job's folder | 20 s, with the store's first answer | The launcher becomes the command |
| | Each signal witness | 3 s | The job starts without it |
| `MPI_Init` | The roll's folder | The patience and 1 s | Unprofiled, or in doubt |
| | In doubt, a neighbour's word | The patience | Unprofiled |
| | A name that another rank publishes | The patience | Unprofiled |
| | Rank 0's verdict in the name service | None: rank 0 is within the row above | |
| | `mpirun`'s answer about a name | None: the library needs that process too, and would take a late answer for its own | |
| | Removing the roll's folder | 10 s | It goes with the job's folder |
| | Loading `lastin-agent` | The patience | Unprofiled |
| | The agent's socket to listen | 2 s | The rank starts its own |
| | Each message of the handshake | The patience, once | Unprofiled, and the agent is killed |
| | The host's helpers to start | The patience. The keeper gives each collector 2 s. | Recording begins without them |
| | Meetings along the tree, and duplicating the world | None: only ranks | |
| `MPI_Finalize` | All ranks to call it | None: only ranks. The node timeout without an agent. | The session ends unmet |
| | Other ranks' delete callbacks | 5 s and 2 s, where a rank may stay away | The session ends unmet |
| | The agent to save | 10 s, or 1.8 s if it and its keeper are held | It is killed |
| `MPI_Abort`, an early `exit()` or a deadly signal, in a Slurm step | The agent to save | 0.5 s, or 3 s for SIGTERM | The rank ends |
| `exit(0)` after `MPI_Finalize` | An agent that waits for other ranks' work | 10 s from its last word, and ten minutes | The rank ends |
| After the job | The store | 2 s, or 20 s in the middle of a write | The run may read `open` |
| | Local collectors to end, and the summary | 1 s each | They are killed |

Loading the probe has no limit. It lies beside the preloaded library, which the loader has just read, and is loaded before the ranks can agree on anything.
A line on standard error waits as the program's own would.

## Giving up a call into a file system

| Way | Why not, or what it costs |
| --- | --- |
| A signal | NFS and FUSE are interrupted only by one that kills. |
| A thread | In a frozen file system it keeps the rank from ending, and holds its output open. |
| `fork()` | It copies the page tables of a large rank, and old verbs drivers lose registered pages. |
| A process that shares the rank's memory | Chosen (`src/base/side_process.h`). It may take no lock, and shares `errno`, so the rank makes no MPI call meanwhile. |

The first version forgot Valgrind, which ends a program that makes such a process. There it is now a copy, and its result comes back through a shared page.

## Agreeing when the folder fails

A rank that has answered and cannot read the verdict does not know whether the others will wait for it. No protocol settles that under all faults at once, so each kind has its own means.

- If ranks stall and the folder works, the verdict there decides, as before: whoever gives it first.
- If the folder fails and ranks keep time, any rank that reads "all present" does so within the patience, and tells its neighbours in the tree by MPI. That is safe, since all have lastin.
  A rank in doubt probes for that word for as long again. It takes and sends nothing unless the word comes.

A job can still split if one rank's folder fails and all ranks that could tell it stall for over 10 s in the same seconds.

The earlier count went on for as long as ranks kept answering, up to 300 s. That had to go, since a rank in doubt cannot see the progress.
