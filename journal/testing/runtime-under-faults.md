# The C++ runtime and its store under faults

A model tested b8ab7e0 through its installed programs, as separate processes on four cores of a loaded machine. Hosts were
launchers on loopback or in network namespaces. Each find repeated, and did not show with its trigger left out. The causes
were read in the code. The finds went to their fixers at once, and this page does not say which were mended.

## Finds

The first two are regressions. 1593be0 has all the others.

| What happens | Passes with | Cause |
| --- | --- | --- |
| One op sends 400,000 messages of 32 bytes, all asked for. Its node stands still, and a run with `--node-timeout 20` fails and names it. 1593be0 takes 2 to 3 s. | 150,000 | Past 64 MiB, `Mail::brake` scans all braked letters for each new one. |
| The main thread makes one of a barrier's two arrivals for 70,000 generations ahead. The op that makes the other, at the open generation, never counts as done, and the program hangs. | 60,000 | `BarrierState::brake` looks at the node's furthest arrival, and not at the op's own. |
| One event releases 400,000 ops with four values of `order`. The run fails as in the first row. | One value | `Scheduler::settle` inserts each into a sorted vector. |
| A two-host job loses collector 0, and `recover` saves the rest. Then `collector-0.added-*` is removed, and 188 saved generations read `pending` until `verify --repair`. | The file kept | Nothing records that a slot had additions, so it still looks whole. |
| The host with a coupled barrier's root cannot reach standing collectors, and each host has its own `--leftover-dir`. The run reads `ended`, and `why` says that it has no such barrier. | No cut, or a shared folder | Host 0's note names only the files that host 0 sees. |
| The main thread sends 24 parts of 16 MiB that were all asked for. The 16th throws `length_error`, which says that they were not. | 15 parts | Mail on its way counts as not asked for. |
| Four nodes run 400,000 generations without waiting, or with 2,000 in flight. From 3 to 38% are dropped as "waiting for a node that did not answer", with no fault. | 256 in flight | The root triggers faster than it walks. |
| Ctrl-Z stops the whole run. 3 of 12 stops are charged to one node. | No stop | Peers that were stopped in another op count as quick, and a `relay` is not held against peers. |
| The main thread does two halo exchanges a step. 91 of 100 healthy steps have the second one's work as their cause, and `top` charges it 47% of the run. | One exchange | "Send, wait, work, send" shares its baseline with "send, send". |
| The main thread's work now and then outlasts an op that it then waits for. In 33 of 100 healthy steps all that work is the cause, and equal nodes are charged. | A longer op | A wait that does not block moves the work to the next call's baseline. |
| The main thread polls for the trigger. One delay of all nodes is the cause of eight steps. | `wait()` | The chain crosses the barrier only if that has more excess than the thread's own path. |
| A logger thread waits for each trigger, and nothing waits for it. Its delay of 60 ms is the cause of a step of the usual length. | No delay | A thread takes over the path of any that uses the same barrier. |
| Four threads each work and arrive. 42 of 60 healthy steps have a cause of over 8 ms. | One thread | The same |
| Two coupled components write output side by side, and lose 1 s. `top` charges 2 s, and 11 ordinary generations have the other's output as their cause. | Output in one | A walk through the other component goes back past its own barrier's previous trigger. |

## What held

| Tried | Result |
| --- | --- |
| 36 random task graphs of 4 to 48 nodes on one to four hosts, with pauses, one-way cuts, 3% loss and kills | 21,650 saved generations. No wrong sum, winner, mail or large cause, and no hang. |
| 47 runs of 21 program shapes, each with up to six pauses of one node: polling, pipelines, coupled barriers, a master, large and small mail | All were saved, and each cause of over 200 ms named the paused node, once. |
| 15 runs with two to five threads that send, poll, wait and reduce at once, with mail of up to 15 MiB | No hang, wrong mail or wrong sum, and all were saved. |
| A job's folder, a one-machine store, and three and five standing collectors, for 50 s each, with twelve readers | 61 faults and 413,000 generations read. No wrong answer. |
| Three minutes of killed launchers, collectors, repairs and deletes, and of disks that were damaged, restored or moved | 3.8 million answers, none wrong |
| 15 folders of jobs that had lost collectors, a node, or all processes. About 500 times, one file was removed, cut short, zeroed or had a bit flipped. | Only the removed addition changed a saved answer. Without the `run` file, some commands gave status 3 until a repair. |
| Delays of all nodes, with ops of 10 to 300 ms on up to 24 nodes | No node was charged. |
| `status` with each of eight nodes of a coupled run paused, and a firewall that rejects for 30 s | It named each node, and the runs went on. |

## Leads

- A send with an `after` can be overtaken by a later send of the same tag. The header says that they "pair up in order", and now says in which.
- With four arriving threads of unequal work, a delay of 100 ms in one had no cause in 4 of 6 steps, and in another run in 6 of 6.
- In a program that polls, waiting counts as work, so a node that is always slow should not show.
- A cut of over a second while node 0 hands over its last records should lose the word to stop. Under `mpirun` the other
  nodes would then wait for `--node-timeout`, and fail a finished run. It is [fixed](../bugs/cut-at-the-end-fails-run.md).
- If all of a one-machine run's collectors are killed, `delete` should take the live run for ended.
- Questions to peers are routed through the tree, so a paused node on the way may turn a delay of all nodes into one node's.
- Not tried: the runtime under `mpirun` or `srun`, clocks that differ, and more than 48 nodes.
