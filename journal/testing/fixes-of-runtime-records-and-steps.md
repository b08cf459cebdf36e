# Fixes of the runtime, its records and MPI steps

A model read the changes from f195e2d to c0b3e2f in these parts, and ran the same programs on f195e2d and on the newer builds.
It had four cores of a heavily loaded machine, so it judged only large delays. It found no lost record, crash or hang.

## Finds

| Find | Since | What happened | State |
| --- | --- | --- | --- |
| `stages-share-a-place` | bc5b361 | The program's own thread waits for four halos before a stage of 8 ms, and for two before each of 0.5 ms. The long stage was a cause in 390 healthy steps of two runs of 200, and a 5 ms delay was the cause 1 time in 10, against 9 before. | Fixed in 98fec20: 10 of 10 |
| `last-step-from-another-line` | 814f69a | A loop of 40 steps makes its shortened last one by a call of its own. It had 39, with no doubt, and a delay of 100 ms was in none (3 of 3). | Fixed in 9058a50: 3 of 3 |
| `one-skip-splits-the-run` | d6d13ac | One marked step without a sum on `world` moved the rest to `step2`, so `top` lacked a delay before it. | Fixed in 4303916 |
| `rank-0-marks-cut-by-the-other-component` | Before f195e2d | Only rank 0 marks steps, and they were cut from the larger component's barrier. 14 to 20 of 90 healthy steps read `dropped` in 7 of 11 runs. | Fixed in c0b3e2f: 6 of 6 |
| `common-runs-vanish` | d880eb5 | In one generation all nodes lose 100 ms in a run of an op, and one node 120 ms in another. The 100 ms is in no cause (4 of 4). Before, that node was charged both. | Open |
| `held-ops-wait-longer` | 734dc0b | An op sends 200 MiB that is asked for only afterwards, while a second thread waits. The run takes 168 s, against 105 (one run each). | Open, and may be meant |

The known issue `own-delay-amid-common-spell` needs no seldom barrier: substeps are enough. A node that lost 240 ms in four steps is charged 11 ms, where f195e2d charged it 747.

## Tried

| What | Count | Result |
| --- | --- | --- |
| Ends of MPI loops: calls at the top or bottom, halos, output, a late last step | 80 shapes on both builds | Ten counts became right. Two became wrong, where the last step leaves out all its halos. |
| Communicators that are skipped, replaced, nested or coupled | 21 shapes, with no marks, all ranks' and rank 0's; eight also for 10 s, and three for over two minutes | The third and fourth finds |
| Random histories of communicators | 259 runs | All ended. No gap, pending step or failed reader. |
| The runtime under pauses, cuts, loss and kills, on up to three hosts | 12 runs, 5,519 saved records | The checker found nothing. |
| Bursts of up to 100,000 generations, twelve open barriers, forked children, 1,300 MiB to a slow receiver | One or two runs each on both builds | Right |
| Messages of 4 and 8 MiB between hosts, the first with brief cuts | 2 runs on both builds | Read as a slow link. The sender was charged once, for 6 ms. |
| An occasional op of 2, 3 or 8 nodes, with and without a delay | 5 workloads on both builds | Better than before |
| Nodes' times and standing excess, whole and in ranges | 6 programs, both readers | The same or better |
| Simulated workloads on both builds | 150 with one delay, and about 90 with a common one too | One worse, under a common spell |

## Tests that the fixes changed

- The simulated MPI models now allow a doubt that names the output, where the steps end with one or communicators are split. That follows c8030ff.
- The test of `concurrent-threads` on real processes was deleted with the known issue, and only a unit test is left. Its program passes (6 of 6).
- The other changes that were read are as strict as before, or stricter.

## Leads

- With no marks, 18 of the random histories had a step count further from the truth than on f195e2d, in one run each. Four were run again, and each named another reading.
  In one, the solver's communicator has rank 0 and the step's, of equal size, does not. They are then no longer held against each other, and iterations become steps.
- A last step that leaves out all its halos was not tried again after 9058a50.
- If the only marking rank is an I/O server that runs ahead, a third to a half of the steps read `dropped`, as on f195e2d.
- Marked steps on a new communicator in each, none of them freed, give one step. With a new one every eight, the first 15 are missing. f195e2d does the same.
- Not tried: the steps' changes between hosts or under MPICH, and over 65,536 barriers.
