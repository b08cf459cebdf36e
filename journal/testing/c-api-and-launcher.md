# Testing the C API and the launchers

A model tested 1593be0 through its built programs, on three cores of one machine. Hosts were launchers on loopback.
The finds are in [../bugs](../bugs), and their tests in `tests/e2e/known/test_c_api_and_launch.py`.

## What held

| Tried | Result |
| --- | --- |
| 40 random runs of a C runtime: 3 to 9 nodes on 1 to 3 hosts, two barriers with random trees, messages to changing partners, both transports, with and without receive times. In some, nodes were paused or a collector was killed. Every pair had exchanged a message before the first delay. | Every generation was saved, and none changed after it was first read. Each delay of 60 ms was the cause, each pause was put on its node, and all nodes read the saved winner. |
| 16,384 barriers; 16,384 ops a node with long names; 150 children of one root; 500,000 generations without a break | All were saved. |
| Floating-point traps, a timer signal every 300 us, stacks of 16 KB, a `popen` from before the start, and a forked child that exits | The program ran as alone. |
| An op with a barrier's name, or named `(no op)`; run names with `@`, quotes or a line break | Causes and runs were found by their names. |
| Closed standard files, an ignored SIGCHLD and a low `ulimit -f`, under `lastin run` | The run was saved. |
| A node or the root killed, and SIGTERM to one launcher or all, on 2 and 3 hosts | The run read `failed`, with the right reason and no undelivered file. |
| SIGUSR1 and Ctrl-Z, under Open MPI and MPICH | Ranks got what they get under `mpirun` alone. |
| A store with junk in its databases, its small files or a job's folder | The next run started and was saved. |

## Leads

Seen once or twice, and not followed up:

- A forked child that calls `lastin_close`, as an `atexit` handler would, speaks on its parent's socket. The run then fails with
  "broke the protocol". It is [fixed](../bugs/forked-child-fails-the-run.md).
- A script that starts two jobs under one `lastin mpi --run NAME` makes two runs of that name, and the closing lines describe one.
- SIGQUIT is not passed on: it kills the launcher, and with it the nodes.

Read in the code, and not tried:

- A host whose time to wait ends before host 0's says that host 0 "left", and does not name the missing one.
- A roll call in a folder leaves its verdict there if a rank was missing, so a requeued job of the same name would read it.
- A node that gives itself `LASTIN_NO_NODE` while its parent counts on it sends no join, so that dispute would go unnoticed.
- `lastin mpi` adds its library after any `LD_PRELOAD=` in the command, even in the program's own arguments.
- SIGUSR1 to a launcher that still waits for other hosts would end it.
