# A test of the fixes to the launchers and the runtime

A model read the changes from 1593be0 to a0cf5cc in the launchers, the runtime, its causes and the C API, and ran small
programs on both builds as real processes. The machine was heavily loaded, so only large effects count. All finds are
regressions: 1593be0 passes each. They went to their fixers at once, and this page does not say which were mended.

## Finds

| What happens at a0cf5cc | Passes with | Cause, as read in the code |
| --- | --- | --- |
| Two pairs of nodes have a barrier each, and run an op of one name. While a node of one pair is paused, the other pair's barrier saves 75 of its 450 generations a second. With a buffer of 4,096, a pause of 16 s dropped 1,645. | No pause | `PeerCheck` now asks nodes that are no members, and each record with a cause waits for the same silent one. |
| At a terminal, `timeout T lastin mpi -- mpirun` under Open MPI loses the ranks' checkpoint, 3 of 3. Alone they save it. Under `timeout` or `kill %1`, the nodes of `lastin run -n` get SIGTERM twice. | The job alone | At a terminal the children stay in the launcher's group, and it passes on a signal that they have. |
| Any one of four threads does each step, as with `omp single`. In one run none of four delays of 60 ms was named. In two others, 78 healthy steps blamed nodes for up to 45 ms. | One thread | A thread that has waited keeps its own path, so its idle time is one stretch of `(main)`. |
| A step waits for halos that have already come, computes, and waits for one more. Nine healthy steps in ten have that work as their cause. | No halos before the work | A wait that does not block now ends a stretch, and all stretches between two waits share one baseline. |
| Two pairs with 9,000 barriers each fail the run: "node 0 serves more than 16384 barriers". | 8,000 each | `announce_root` makes node 0 keep every barrier of the run. |
| An op sends 96 MiB one way, and spawns the op that tells the receiver to ask for it. The run hangs without a word. | 64 MiB | The new brake holds all ops that a sender spawns. |
| After one call from a helper thread that blocks all signals, a process that an op starts has them all blocked. | No call | Workers get the mask of whichever thread called last. |
| At a terminal, a killed launcher leaves a program running that a wrapper started with `env -i`. | Not tried | `Family` then knows its members only by their environment. |

Smaller, and seen once each:

- `lastin mpi -- mpirun ... &` under MPICH stops when the user types. It has the terminal now.
- With `LASTIN_STORE` exported, recording commands use it and reading commands do not, so they show an older store.
- Inside `lastin run --run NAME -- script`, the script's second `lastin run` inherits the name and is refused.

## What held

| Tried | Result |
| --- | --- |
| 12 random task graphs on one to four hosts, with pauses, one-way cuts, 3% loss and kills | No wrong sum, winner or mail, and no hang. In one run three nodes were blamed for about 100 ms that was not injected, probably a stall of the machine. |
| 150 simulated workloads with one delay each | Five delays that 1593be0 charged twice are charged once. The other eight doubtful rows are the same in both. |
| 40 random trees through the C API, and 24 damaged records | No wrong winner. Each damaged record gave `LASTIN_FAILED` at every node's close. |
| Three `--hosts` launchers: one ended, killed or paused; nodes that fail or work on after the last barrier; a host that cannot write the store | No launcher was left, and each run's state was right. |
| Odd arguments, closed standard files, an ignored SIGCHLD, profiling off, both MPI libraries as launchers | As at 1593be0, or better. |
| `wait()` before `start()` and after `finish()`, and `triggered()` from a capture's destructor | No hang or crash. |

## Leads

- 100,000 empty spawns from the program's thread took longer than at 1593be0 in 9 of 10 pairs of runs, often twice as long. The likely reason is the system call for the signal mask, under the node's lock.
- After 2 of the 24 damaged records, some node's first error was `LASTIN_INVALID`.
- Host 0's launcher exits with 0 if another host's node fails while it waits for that host's clean end.
- No test seems to hold the largest C API record against 636 bytes, and a trigger has gained fields.
- Not tried: a slow store at a job's end, Open MPI on several hosts, a reset link, and more than 20 nodes.
