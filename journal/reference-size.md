# Judging 4,096 processes without trusting our own records

**Problem.** On 16 machines, 0.1.0 named 226 of 298 injected delays. The other 72 were excused by lastin's own records, which said that
a stall elsewhere had been longer. `replay --truth` could not check that, since it needs one clock.

**Options.**

| Judge | Why, or why not |
| --- | --- |
| Each node's wait at the barrier, on its own clock: the shortest is the last arriver's | The trigger reaches nodes several milliseconds apart, which is as long as the delays. Not built. |
| Ask the runtime which precondition came last | That is the profiler's own evidence. Not built. |
| Each node logs its ops' true times, and a separate script brackets the machines' clocks | Chosen: `replay --op-log`, `bench.op_logs` and `bench.held_up`. |

The script's clock error was 0.7 to 1.5 ms, half of the quickest round trip in ten seconds. So a delay counts as having held its step up
only if the true path goes through it, and every arrival that does not depend on it came 1 ms earlier. The judge takes the awaited op that
ended last for the one that released the next, which a slow message can make untrue.

**What it showed.** Of 625 delays of 2 to 15 ms, only 104 held their step up so clearly: with 16 processes to a core, the machines' stalls are
as long as the delays. lastin gave 102 as the cause and one as the second cause. In the last it named a relay's stall of 6 ms on another
path, and we did not find out who was right. So the old 76% said more about the machines than about lastin.

With a [flat tree between hosts](tree-shape.md#between-hosts), twice as many delays clearly held their step up, and two runs named 453 of 455. In both misses the delayed node
was first in `ready_last`, but the tree had waited on another node, whose arrival a relay had held for 1.5 and 4.1 ms. lastin then searches that path
alone. The judge does not see the way up the tree, so we count them as missed.

**The rate.** With ops of 16.7 and 12.5 ms a step took 35.3 and 31.9 ms, and 31.9 with profiling off. So 19 ms were not ops. With the flat tree,
ops of 6.7 ms give a step of 22.

**A run that slowed down.** In the first long run the mean of each tenth went 22, 24, 26, 27, 26, 28, 27, 30, 51 and 40 ms. We suspected something of ours that grows,
or the dead collector. But the rise began over a minute after the kill, and by the logs only two of the 32 machines began their ops late. `bench.op_logs` now
notes the time that the hypervisor takes from each machine. In two more runs, each with a collector killed, nothing grew. In the noisier one the tenths
with 6 and 7% stolen from the worst machine took 21 ms, and those with 16 to 18% took 23.4 to 24.6. So we put the rise down to stolen time, which that first run did not record.

The always-slow node did not show in `top`. [accounting.md](accounting.md#a-slow-node-that-is-seldom-on-the-path) has why.

## Spinning nodes

0.1.0 cost 128 spinning nodes 3.4% of a step of 8.1 ms, which is 275 us. On one machine, profiling adds about 20 us to a step. We did not find the rest,
and could not make it happen again. Intervals are 95%.

| Suspect | Test | Slowdown, % |
| --- | --- | --- |
| | Whole runs: 24 rounds of 200 steps; 45 of 120 | 1.1 ± 3.2; 1.1 ± 2.7 |
| Collectors on the nodes' machines | Collectors on others | 3.0 ± 4.2 |
| The deep tree | `--fan-in 4`, on and off | 0.7 ± 3.0 |
| No idle core for the tunnel | Four nodes to a machine | 3.0 ± 3.1, and the control 3.2 ± 3.0 |
| Start-up | Without the first ten steps | 0.8 ± 2.8 |
| | Two jobs in turns of 0.25 s: the profiled one started first; second | -1.9 ± 1.3; 2.7 ± 1.9 |
| | The same with 88 nodes on 13 machines, three times | 0.6, 0.7 and 0.4, each ± 1.5 |

The two halves of one run differed as much as two runs did, so longer runs would not have helped. In turns, the order of starting mattered more than profiling,
on one set of machines and for a reason that we do not know. What can be counted is small: a machine sends 7.8 datagrams a step where it sent 7.5, with 1.6 kB for 0.5,
and switches context 66 times for 62. The root's sends 33 for 30.

## Earlier runs

On 16 machines with 32 processes to a core, 0.1.0 took 40.3 ms for a step of 25. It named 26 of 63 delays of 5 to 7.5 ms, 50 of 74 up to 10 ms and
150 of 161 up to 15. Where the hosts took 5% of the machines' time away, the step was 50 ms and a third were named. With shorter ops it reached 36 steps
a second, but the delays shrank with them, and 7 of 60 were named.
