# Fixes of run states, and of the runtime's flow control and causes

A model tested 25881ba through its installed programs, as separate processes on four cores of a loaded machine. It read the
changes since b8ab7e0 to the store, the writer, the C++ runtime and the C API. Hosts were launchers on loopback, in private
network namespaces where links were cut. Each find repeated, and did not show with its trigger left out. The causes were
read in the code.

## Finds

All four are regressions: b8ab7e0 passes each. The first two passed at 818d754, and the third at 8600a21. The fourth still
reads `incomplete` there, with a note that no longer says that the processes are gone.

| What happens | Passes with | Cause |
| --- | --- | --- |
| An op arrives and spawns its successor. Another member polled `triggered()` once at set-up, and its main thread is then 40 s late. The run fails at 1,048,576 generations ahead. | No poll | `Scheduler::has_rested` takes a program that has ever polled for one that waits, so the limit keeps doubling. Nothing caps it. |
| The same with mail: a receiver that is 15 s late holds 776 MB, and not 80. A second thread in `wait()` does the same as the poll. | Neither | The same, and one blocked thread stands for all. |
| Two of three hosts are cut from each other for 16 s. The third piles 777 MB of mail on one that waits for the other's message. | A sender as late, with no cut | The cut is no edge of the world tree, and a node with unacknowledged messages counts as resting. |
| All three collectors of a live job are killed. After 4 s it reads `incomplete`, "none of the run's processes was left", and `--follow` ends with 0. The launcher's note replaces that at the end. | Two killed | `JobFolder::is_deserted` looks only at the collectors. |

## What held

| Tried | Result |
| --- | --- |
| `lastin run`, `--hosts`, `lastin mpi` and a bare `mpirun`, each stopped whole for 15 s, with a folder and with standing collectors | Each stayed `open`, was not deleted, and saved all. |
| The same with standing collectors that restarted or rejected connections during the stop | Each stayed `open`, and saved all. |
| The same, killed whole | 11 of 12 read `incomplete` and ended their follower. See the first lead. |
| `--hosts` with one node that exits 12 s after `finish()`, with 0 or 4 | The right state |
| Load and faults on a job's folder, a one-machine store, and three and five standing collectors, for 45 s each | 308,000 generations read, and no wrong answer |
| 160 s of killed tools, deletes, and damaged or restored disks; 24 trials of one damaged file | 2.5 million answers, none wrong |
| Live runs of the last release under the new readers, and each release's writers with the other's collectors | All `open`, refused to `delete`, and then whole |
| 14 random task graphs with pauses, cuts, loss and kills | No wrong sum, winner or mail. Three causes of 81 to 108 ms had no injected fault, on overloaded cores. |
| 16 nodes, with one, two, eight or all stopped for 1 s | Only stopped nodes were charged, and none when all were. |
| Sends past 256 MiB: to the node itself, from two threads, before `start()`, and to a busy or dying receiver | No hang |
| The C API: 15 random trees, and 50 runs with a damaged record | No wrong last node. Four runs that gave a mix of `LASTIN_INVALID` and `LASTIN_FAILED` at b8ab7e0 gave none now. |

## Changed tests

| Test | As strict? |
| --- | --- |
| `chains_are_whole`, `test_each_job_shows_its_own_collectors`, `star.c` | Stricter |
| `job_damage_test.cpp`, `own_thread_test.cpp` | The same checks, and more tests |
| `test_a_name_that_every_disk_has_lost...` | Yes. It removes the spare rows too, and a new test has the old damage. |
| `state_says_how_it_ended` | It accepts one more state, only after an outage and with the store's own note. `open` and `ended` were accepted there already. |
| `sums_up` in `chain_judge.cpp` | Looser. If either record has a cause of scope `all`, a cause may fall short by the whole of that op's earlier unusual runs on other nodes. |
| `node_test.cpp` | The old types are fuzzed as before. The new `standstill` and `root_clock` are not fuzzed. |

## Leads

- One of five bare `mpirun` jobs that were killed whole on standing collectors stayed `open`. A process that dies with an
  unread reply resets its connection, which is no proof. docs/guarantees.md does not list that case.
- A real delay of 3 s, with a stop of the whole run for 2.5 s inside it, is charged to the node in full, as at b8ab7e0.
- Hosts that start in different folders with the default `--store` are not refused, and leave an `.undelivered` file.
- By the code, a healthy run with no barrier and no launcher's note can read `incomplete`.
- By the code, a wait that is taken for a standstill can still fail a run: at the cap, each release lets one of the last 64
  generations through.
- Not tried: a collector whose clock goes back, the C API's `RootClock` with clocks that differ, and NFS or Lustre locks.
