# The ranks' waits as evidence for steps

**Problem.** A step's judge must say whether all ranks did some further work, or only a few. All that a record told it was the last rank's lead over the second last.
Two writers have no such lead, nor has a row of a grid, nor has a rank once an exchange has brought its neighbour level. So all of those read as all ranks: 56 of 56, 18 of 18 and 5 of 5 steps.
And periodic work of all ranks could not be charged at all, since it looked the same. Models found and measured all of this.

## Options

None may add a round of messages to an ordinary generation, or work to a turn that grows with the calls.

| Option | Verdict |
| --- | --- |
| Ask all hosts about a slow path's largest ops | Not built. A step with output is ordinary at its own place, so this would ask about ordinary generations, and noise would breed surveys. |
| The mean lead at the collective | Built. It is one sum in a row. Alone, it is blind behind an exchange. |
| All time in calls | Not built. It needs each rank's routine stretches in every turn. And in a pipeline it grows with the turns of all, which would name a healthy rank. |
| The lead, and what calls took beyond their routine | Built. `HostDelays` reads those stretches anyway, and a pipeline's waits are routine. |
| A column for every row | Not built. The judge reads only walked generations. |
| Peers that sat a run out vote on its link | Built. It looks at the same four ranks of the host as before. It covers output with exchanges of its own, whose waits become routine. |

## What was built

A row sums its members' waits, and a walked record saves the mean as `mean_wait_ns`. Only generations of a millisecond or more are summed, so a host adds at most 1,000 times a second for each rank.
A record grows by about three bytes.

`StepJudge::Held::sat_out_ns` is the one place that reads it, for new ops, longer ones and further turns alike. It takes off the usual wait, and all that known causes or unexplained time could have made.
What is left names a rank only if it is most of the part in question. A mean also grows where all work and some are slower, and that is no one rank's doing.

Members that come by different calls give no mean. Otherwise a small component's longer solve would be put on one of its ranks.

## What each gained

On real processes, in one run each on a busy machine. The models are those of the bugs' files.

| Model | Before | Now |
| --- | --- | --- |
| Two of eight write for 40 ms | All ranks | A writer, in 7 of 7 steps. By the mean alone, 6 ms stayed on all; the idle peers' votes took that away. |
| One row of three takes 16 turns for 4 | All ranks | A rank of that row, 5 of 5 |
| One rank takes 60 turns for 20, then an exchange | All ranks | That rank, 5 of 5 |
| Radiation of 24 ms on all ranks | No cause | The radiation, on all ranks |

## Wrong guesses

- **That the mean replaces the margin's rules.** It does not. If another rank is usually last, the mean can stay the same while a new rank takes the lead, and only the margin shows that.
  Stores of released versions need those rules too, to keep their answers. So the judge has grown, and none was deleted.
- **That a generation with a place of its own ends with an op of another name.** Only a real run showed otherwise: two ops that differ in their callers can share a label. The record's own usual time now tells too.

## On a real model

Two stores of FESOM2's channel case were read with and without the mean wait. Of 108 and 360 steps, 3 and 2 differed, and none named another rank.
The three end with a zonal mean, whose cause on all ranks fell by about 2 ms or more, since it no longer holds the usual work before it. The other two moved by 0.1 ms.

## Tests that were rewritten

Nine expected failures became tests of the gate. Three stay on real processes, in `tests/e2e/test_uneven_work.py`: radiation, napping waits, and a rank with more blocks, which now has 100 steps for 150.
Four moved from real processes to `tests/agent/uneven_work_test.cpp`: two writers, one rank's turns, one row's turns, and late diagnostics. The two on unequal tiles and on components that all meet were simulated already, and now assert more.

The simulated row is checked from step 100. At step 60 of that fast model the latest usual steps have no chain, and the turns read `unknown`.
