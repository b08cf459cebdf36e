# Where the time goes

The main job is corrin, the coupled model, on 4,096 nodes at 40 steps a second. **No cluster could be had, so all 4,096 processes shared one idle virtual machine of 32 cores,**
with ops that sleep and datagrams over loopback. A run had 400 steps, not a night's 864,000. So the table shows a machine with 128 nodes to a core, and not a cluster.
MPI programs were not measured so: [cost-on-one-host.md](cost-on-one-host.md) and [cost-of-walks.md](cost-of-walks.md) have what is known of them. A model measured this, at 359bbbf8.

## The table

Times are in ms from the previous step's last arrival. Three figures are when half of the nodes, 90% and the last had got there, each as the median over the steps.

| | **4,096 nodes** | The same, profiling off | 1,000 nodes | The same, profiling off | 1,000 at 400 steps a second | 8,192 nodes |
| --- | --- | --- | --- | --- | --- | --- |
| **The limit** | 25.2 | 25.2 | 25.2 | 25.2 | 4.7 | 38 |
| **The mean step** | **76.1** | 66.5 | 31.6 | 30.7 | 15.2 | 178.5 |
| Times the limit | **3.0** | 2.6 | 1.25 | 1.22 | 3.2 | 4.7 |
| Mean step in the other two runs | 74.6, 100.7* | 64.9, 69.8 | 31.2, 33.2 | 30.3, 47.9* | | |
| The slowest 1% of steps | 97.8 | 80.3 | 40.6 | 39.7 | 19.1 | 234.2 |
| Released by the trigger | 6.9, 12.2, **35.6** | 5.2, 9.0, 12.6 | 1.7, 2.4, 3.0 | 1.5, 2.1, 2.5 | 1.7, 4.2, 9.5 | 14.4, 57.7, 150.8 |
| Computed | 24.2, 32.5, 58.4 | 23.0, 30.3, 41.6 | 15.8, 17.5, 20.0 | 15.5, 17.0, 19.2 | 4.3, 7.4, 12.7 | 41.9, 91.0, 163.8 |
| Exchanged halos | 37.4, 46.4, 65.6 | 35.9, 42.8, 56.7 | 18.7, 20.4, 22.2 | 18.2, 19.6, 21.3 | 7.6, 10.8, 13.9 | 76.7, 127.0, 167.3 |
| Updated, and arrived | 53.4, 61.1, 74.6 | 49.8, 55.8, 66.2 | 28.4, 29.8, 31.2 | 27.7, 29.0, 30.3 | 10.5, 12.9, 15.0 | 120.1, 151.3, 176.3 |
| The long tail | 13.5 | 10.4 | 1.4 | 1.3 | 2.1 | 25.0 |
| **Until 90% have arrived, % of the nodes' time:** | | | | | | |
| Computing, as long as the op asks | 34.9 | 38.6 | 72.8 | 74.9 | 16.4 | 14.0 |
| Waiting for a core at an op's end | 17.4 | 17.7 | 4.7 | 4.1 | 21.8 | 23.4 |
| Waiting for a neighbour's op | 11.8 | 11.9 | 6.9 | 6.5 | 15.3 | 14.3 |
| Its message: sending, receiving, and their waits for a core | 9.7 | 10.4 | 2.7 | 2.4 | 10.1 | 10.4 |
| Waiting for the trigger | 12.3 | 10.1 | 5.8 | 5.1 | 17.0 | 16.0 |
| Arrived, and waiting for the others | 13.9 | 11.3 | 7.1 | 6.9 | 19.4 | 21.9 |
| **Why the last was last: mean ms on its path** (steps in which that was the most) | | | | | | |
| More work: the slow node, or a delay | 0.0 (0) | 0.0 (0) | 0.4 (34) | 0.4 (33) | 0.0 (0) | 0.0 (0) |
| Woken late from its ops | 15.7 (127) | 14.4 (104) | 2.8 (426) | 2.5 (426) | 5.2 (829) | 15.3 (15) |
| Messages | 15.4 (158) | 21.9 (277) | 2.5 (282) | 2.3 (300) | 2.1 (167) | 7.8 (4) |
| The trigger | 21.8 (114) | 6.8 (18) | 2.0 (57) | 1.7 (40) | 5.6 (1,003) | 132.1 (180) |
| **By the kernel:** | | | | | | |
| Cores that run nodes | 26.0 | 26.8 | 13.0 | 12.1 | 25.2 | |
| Threads queued for a core, on average | 1,177 | 1,379 | 83 | 74 | 327 | |
| CPU time of a node's step, us | 483 | 435 | 411 | 370 | 383 | |
| Cores that run collectors | 0.03 | | 0.03 | | 0.03 | |
| Collectors' writes, MB a second. Nodes use no disk. | 0.8 | | 0.8 | | 0.9 | |
| **Start, and end, s** | 5.3, 15.9 | 5.0, 16.3 | 0.4, 1.3 | 0.3, 1.1 | 0.4, 1.3 | 22.8, 66.9 |
| **Requests, typical and the slowest 1%:** `why` | 5.5, 7.8 | | 5.6, 7.7 | | 6.1, 9.8 | |
| From a trigger until its record is saved and read | 188, 348 | | | | | |

Each of the first four columns is the run with the middle mean step of three. The last two ran once. \* marks a run in which the hypervisor took over two cores.
No fault was injected, and there is only one machine, so neither explains a last node. Every generation was saved, except that the run of 8,192 was not checked: it was too short for two readings of the kernel, which ended the benchmark.

## The limit

It is the larger of two bounds.

- **The longest path** through a step's ops, with a core for each node and messages that take no time: 25.2 ms, or 2.5 at 400 steps a second.
- **The kernel's least work.** A node's step has 3 sleeps and 5.4 datagrams. By [wake_cost.c](wake_cost.c), a bare sleep costs 22 to 23 us of CPU time here, and a datagram that wakes its reader 14 to 16. That is 149 us for a node, and so on 32 cores 4.7 ms for 1,000 nodes, 19 for 4,096 and 38 for 8,192.

## What it says

- **At full size the machine is busy,** so the cure is less work for each node. A node's step takes 483 us of CPU time, against the kernel's least of 149, and 8 turns on a core. Nine tenths of that is there with profiling off.
  Within twice the limit would need about 320 us. About three fifths of the busy time is in the kernel.
- **Profiling costs 14 to 15% at this size,** and 44% in the noisy pair, where it costs 3% on 1,000 nodes. The median node arrives only 3.6 ms later. Most of the rest is the trigger's tail: the last node is released after 35.6 ms, not 12.6.
  Why is not traced. A guess is that relays wait for a core behind the nodes that they have just woken, and the longer for having used more of one.
- **Past full size the trigger is the step.** On 8,192 nodes the last is released after 151 ms of 176. A machine that loses 11 to 13 cores to its host does the same at 4,096, with profiling on or off: 148 ms of 175.
- **The start and the end grow with the square of the nodes,** with profiling on or off. That is not traced, and the end includes the writing of the nodes' logs.
- **It breaks between 8,192 and 16,384 nodes on one machine.** With 16,384, on a host that took many cores away, the run failed with "node 8476 was silent for 120 s, even to its own host". That was tried once.
- Collectors and disks are nowhere near a limit.

Nothing was sped up after this. What stands in the way is the CPU time of a node's step, and then the trigger's tail.

## Method

    /usr/bin/python3 -m bench.phases --transport udp [--profile off]
    /usr/bin/python3 -m bench.phases --transport udp --nodes 1000 --steps 800 [--profile off]
    /usr/bin/python3 -m bench.phases --transport udp --nodes 1000 --steps 2000 --rate 400
    /usr/bin/python3 -m bench.phases --transport udp --nodes 8192 --steps 200

Times come from the nodes' own logs, and CPU time from `schedstat`, which is read every few seconds. That reading is load too, and its cost was not measured.
The logs cannot tell a message's time in the kernel from the waits for a core around it. The default transport gave 73.5, 77.3 and 179.1* ms on 4,096 nodes, and 63.2, 65.8 and 173.0* with profiling off.
The time to save is the middle of three runs of `trigger_to_saved_ms` in `bench/costs.py`, with an empty step. The others read 177, 347 and 227, 529.
