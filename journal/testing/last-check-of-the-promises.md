# The last check of the promises

A model tested the installed programs at 9b482d4, 986ac6e, 9e8ba7b, fee623a and 9ede492, as separate processes on four cores of a busy machine, for half an hour.
Hosts were network namespaces. It recorded what programs and readers were told, and checked that against the programs' own logs. It found no new bug.

## What held

| Promises | Load and faults | Size |
| --- | --- | --- |
| "The reported last arriver is the one the barrier waited on"; all subscribers get the record's winner; a delay that held the barrier is its cause; "a saved record survives any single crash and never changes" | The runtime on 200 to 1,000 nodes, and the C API on 48 to 256. Nodes and roots were paused and killed, and datagrams cut off. One to three collectors were killed, paused or cut off, or one emptied. | 14 runs, 132 faults of collectors, 61,734 answers, 3,505 last arrivers, 276,704 winners, 136 delays |
| "Queries for one barrier return generations in order"; "pending, never a guess"; "application barriers never wait on the profiler"; drops have their reason; `recover` and `verify` | A runtime job and an MPI job at once, twelve readers and followers. Three and five standing collectors, a job's, and one machine's. Also full, slow, old and damaged disks, and simulated losses of power. | 8 histories, 77 runs, 149 faults, 909,759 generations read |
| "Killing, pausing, cutting off or restarting a node may cost time, never a right answer"; survivors get `RunFailed` naming the dead node | Random task graphs on up to 20 nodes and four hosts, with pauses, one-way cuts, loss and kills | 34 runs, 21,449 saved generations |
| Under MPI each collective is a generation with its last rank and cause; after a crash or a signal those that all ranks entered are saved; a dead agent leaves the program running | A random program on 12 and 24 ranks of Open MPI, and 4 of MPICH. Ranks and agents were stopped and killed, and agents cut off. | 20 runs, 8,529 saved generations |
| A fault that passes costs only time; `ended` means that no record is missing; nothing hangs | One cut, pause or kill within about 0.1 s of a run's start or end, on three hosts | 310 runs |
| The earlier bugs of the store, jobs and records stay mended | Their scripts, at 986ac6e and 9e8ba7b | 64 of 64 |

Last, at 30e440d, one more run each of the runtime and the C API, and one history of jobs with their own collectors, passed with 28 faults.

## What the checkers objected to

None of these is counted as a find. The first four were not settled.

| Seen | Reading |
| --- | --- |
| A job that got SIGTERM read `open` for 40 s, until the history ended. | That history was not kept. In two reruns of its seed the same job ended while all three collectors were cut off, which fits the known `wholly-killed-run-stays-open`. Neither rerun had an objection. |
| One step of 721 ms, and one `runs` of 2.7 s with a collector cut off | About 500 processes shared the four cores. Three lighter reruns of the seed had neither. |
| At least 17 causes of 80 to 172 ms on nodes with no injected fault, and one in a lighter rerun. In that rerun one set of last arrivers lacked a node by the program's own clock. | The same load. No witness says whether those nodes stalled. |
| In one of 24 ranks' first generations, the named rank had read its clock 1 ms before another. | The record shows 1.9 ms lost on that rank's way into the call. The program has no second reading. |
| A delay of 300 ms was not its step's cause. | A cut held a message of that step for 420 ms. |
| Datagrams were dropped within one host, and the message was charged to its node. | The promise covers only messages between hosts. |
| A rank killed before the first generation left an empty `world`. | It is right. |
| Twice a standing collector stayed away. | In the case that was kept, it died of a SIGHUP that came to stopped processes when the test's shell ended. A stopped `sleep` did the same. |

## Not checked

The 2%, drifting clocks, gaps of microseconds, the viewer, exports, security and packaging. Other MPI libraries, and MPICH beyond one whole run.
The earlier bugs of causes and readers. Runs of over a minute or so, real machines, and a real loss of power.
