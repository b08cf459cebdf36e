# Testing the store, MPI models and hangs, and the third fixes after 0.3.0

Three models tested 44e8e77 for 28 to 45 minutes each. They found 25 bugs that were not listed, about 13 an hour for each tester.
Six were regressions of earlier fixes. Each has a page in [bugs/](../bugs).

## The store and the operator's tools: 7 finds

Two lost saved records, and two kept records from being saved. The read errors were injected by a preloaded library and by `strace`.

Held: six runs of the fault loads, one of them mixed with 0.3.0; six kinds of damage to each file of five kinds of job; 1,300 reads through sshfs; full disks followed by `recover`.

Leads:
- `JobFolder::fate` takes one collector that has ended for the whole job's end, even if the other two are out of sight.
- `recover` takes a file whose logs all begin at generation 0 into any store.
- Standing collectors on one storage array could still discard the same few rows in an outage.
- A cleaner that removes `launchers` during a long one-machine run may make a second run save nothing.

Not tried: a real loss of power, NFS.

## Causes and steps: 12 finds

| 369 new random models | |
| --- | --- |
| Delays named | 3,332 of 3,367. Another 3,231 were too noisy to judge. |
| False causes | 17 of 10,149 |
| Wrong last ranks | 0 of 31,584 |
| Wrong guessed counts of steps | 31 of 174, and 3 of them with no doubt |
| Gains that were off | 35 of 872 |

In 12 runs of MITgcm, of 300 unmarked steps and about 33 delays each, the count was always right. All but two delays had the right rank or scope, and in those two lastin had the core.
Delays near a step's edge showed in the step beside it.

Leads:
- With land tiles, an op that takes two to four times its usual time has no cause, since the spread is over all ranks.
- After a usual sleep of 8 ms, a delay of 20 short sleeps in the same op got the healthy sleep's stack in 6 of 7 steps.
- After a cycle of two steps changes its phase, about 110 steps are held against one median.

## Agents, hangs and the C API: 6 finds

Held: nine storms of up to 494 faults changed no final answer. Four had other objections, and two more gave no verdict.

Leads:
- A helper thread that makes more collectives than the main loop hides that loop's hang.
- A part's hang vanishes if its only waiter is stopped. While one agent is stopped, its hung ranks count among those that go on.
- On the C API, a node that exits for its own reasons within 2.5 s of a timeout is not named.

## The fixes

Three more models tested the fixes, for 12 to 27 minutes each, and found 14 regressions and one more loss of data. Three fixes were undone for them, two regressions are open, and the rest were mended. Only four of those mends had a tester.
No tester tried the placing of logs, the names of runs, the Python frames, or anything on several hosts among the fixes of steps.

Leads:
- In 3 of about 30 storms of kills a second apart, recording ended for good, probably after three keepers in a row had died before they answered.
- Independent delays at one time, under two barriers that share a node, are merged, so a culprit can lose half of its cost.
- Only 128 charged nodes of a slice are held against their rivals.

| Rule | New seeds that fail |
| --- | --- |
| A fault changes no answer | 20 of about 1,770. Seeds 5002000, 5001832 and 5001428 are not traced. |
| Lost time is charged once: ops | 1 of 600, seed 5566 |
| The same with pauses and cuts | 6 of 100 |
| Gains, on random MPI models | 3 of 164 gains, where 10 were off before |

## The gate's two failures

`tsan.e2e_mpi_stages` had [a product's fault](../bugs/given-up-start-fails-a-sanitized-rank.md).

The message of `e2e_mpi_causes_4` was lost with the middle of the log, so its cause is not known. Failures now come last in the gate's output.
Its cases ran for about 105,000 trials: as they are on a busy machine, beside a real-time process that took their cores for 0.3 to 40 ms, and with stalls that no scheduler sees.
One trial was judged wrong, and three of the same kind had been in an earlier run. All four ranks had lost 4 ms, three of them one after another in the same op.
lastin said that all ranks had lost 8 to 9 ms there, which is right, and the witness held that sum against one rank's loss.

The witness now accepts such a cause if each rank lost half of a run's share, and the step and the ranks together half of the sum.
Two models checked it in turn. The first showed that it believed any count of runs, and the second that one pause of all could count once for each rank. Both bounds were added, the second unchecked.
The patch `one-delay-is-spread-over-all` was caught by its first form.

A process that an earlier test had left spinning would also fail one part alone. None was seen, but each test's orphans are now killed.

With stalls that no scheduler sees, 1 to 2% of the delays inside a collective under MPICH read `unknown`. That was not traced, and real stalls did not show it.

## What the whole gate then found

Two schedules failed, both by the product's fault: [delay-before-a-death-reads-unknown](../bugs/delay-before-a-death-reads-unknown.md) and [divided-steps-read-as-further-runs](../bugs/divided-steps-read-as-further-runs.md).

## Stored answers that changed

Five answers in the fixtures of 0.3.0 differ. Another model confirmed from the stored generations that the old ones were wrong. `tests/e2e/corrections.py` pins each new figure.
