# The model's own time steps

## The problem

On an ocean model's run of 1,000 steps, nothing led from step 200 to one of 374,338 generations, and 52,676 of
those were called slow. A generation is compared with others at its place in the program, so a regrid that took
43% of a run was no cause at all.

## Where steps are made

At first the root wrote a log of steps, since a reader that cut them took 539 ms for step 9,000 of 10,000, against 46 ms for a look-up.
[steps-from-facts.md](steps-from-facts.md) says why readers now cut them after all, and how that became as quick.

## Finding the loop

Two programs have the same sequence of collectives: physics and then 300 solver iterations, and 25 steps and then a
regrid. The step is the rare call in one and the frequent call in the other, so the order alone cannot decide.
`steps/main_loop.cpp` starts from the most frequent call, and moves out to a rarer one if

- the runs between those vary in length, unless a third call comes at a fixed count, as output does; or
- the turns take under 0.5 ms, and long work lies between their runs.

| Program | Has | Found |
| --- | --- | --- |
| Physics, then a solver of 300 iterations | 100 steps | 100, and the fault in the right one |
| Output every 100 steps | 400 | 400 |
| A regrid every 25 steps | 750 | 750, and the regrid at 43.1% of the run |
| ROMS, small grid | 1,000 | 1,000. The output after step 250 is in 251, where the model writes it. |
| LAMMPS's melt, checking its neighbour lists each step | 500 | 500 |
| The same with a thermostat | 250 | 250 |
| LAMMPS's melt as shipped | 250 | 5: it makes collectives only to print, every 50 steps |

The last is a miss. Mending it needs steps that are cut from a rank's messages, and walked without a generation. Even then, 50 steps
and a printout have the shape of one step with 50 sub-steps, so a user would have to choose. `why` and the run's last lines say that there is such a loop.
They judge it by the ops' time alone: held against the elapsed time, it went unsaid on a busy machine, where pauses were 80% of the melt.

ROMS first had 1,001: its loop makes the calls at its top once more, and then leaves. A last turn that lacks the usual work is now no step.

## A set-up loop before the main one

A loop that turned for 5 s was taken for good. After 10 s of set-up, `step` had only the set-up's turns: the time loop was in no step, so
`top`, `profile` and the run's last lines left it out and did not say so. A set-up too fast for steps left the run with none.

| Option | Why it lost or won |
| --- | --- |
| Wait longer | Any limit has a longer set-up, and a live run would show no steps meanwhile. |
| Go on in the same log with the new loop | The model's step 1 would be 501. And an output with a long loop of its own looks the same until it ends, so it would spoil all later numbers. |
| Let `step` mean the longest loop | A step that has been shown would change. |
| A log for each loop, `step2` and so on, and the longest as the default | Chosen. Taking an output for a loop costs only a log, which ends when the earlier loop turns again. |

The root holds generations again only from a call that it has never seen, and lets them go at the next turn of a known loop.

## Counting over dropped generations

`--step-at` counted the calls that it could read, so after 30 dropped steps it showed step 161 as 131. The root did the same for a found
loop when it dropped a generation whose path it could not walk, although it knew the call. It now counts those.

| Option for a reader | Why it lost or won |
| --- | --- |
| Divide the gap by a step's generations, or its time | Not built. One output or one longer solve in the gap makes it wrong, and nothing would show that. |
| Take the count from the recorded steps, which the root numbered before the writer dropped them | Chosen, if each of at least 8 has had exactly one such call. |
| End the steps at the gap, and let the reader count anew from a generation | Chosen otherwise. |

Calls that were overwritten before the agent read them are known to nobody. The log must go on without a gap, so `why` says that its numbers may be too low.

## Output

ROMS writes its output in hundreds of short ops. They lie in the folded part of the chain, and none is slow, so 72 to 99% of such a step's
excess was unexplained. The root has the whole path's sums, and now charges the ops that most ordinary paths to that place lack
(`agent/walk/seldom_work.cpp`). That left under a tenth in all three output steps of a run, and 11% in one of another.

Taking the rank from the path was wrong: a walk passes over short waits, so in one output step rank 0's writes showed only as the others'
broadcasts. The rank is now the one whose own latest runs of those ops are longest.

Such a cause first had no link, so a chain did not reach it, which the simulator's judge found. It now links to a run of the op that took
its rank most time, and one is taken out of the fold if none is listed.

## Wrong guesses

- **A step's first generation is the one that ends at its first call.** That holds if the work comes before the call. ROMS and
  LAMMPS make the call at the top of the loop, so each step held the work of the one before, and the output after step 250 was in 252.
  Now a first generation that is much shorter than its successors, in time or in links, moves the cut behind the call. Held against their median,
  a first step of 3.9 ms on a machine that then got busy (11 ms) passed for that, and step 70 read as 69. It is now held against the quickest 3%.
- **Every loop is worth a log.** With nothing but barriers, 2 million in half a second, holding and cutting them raised the generations
  that were dropped from 0 to 30% to 50 to 60%. A loop of over 20,000 turns under 0.1 ms now gives no steps, and the drops are as before.
- **A phase that grew made the step longer.** When LAMMPS prints, its forces end at another call, and all 8 ms of them were called added, in a
  step that had grown by 3.4 ms. What other phases lost is now taken off.
- **An op that outlasts the usual phase seldom runs.** So do 200 sweeps that are each a quarter slower on one rank, and that was put on all ranks.

## What is left

- ROMS's first step has no earlier ones to be compared with, so most of its output is unexplained.
- A delay that is spread over many runs is a step's cause only if the chain has another rank's run to compare with. `top` has it in any case.
- LAMMPS rebuilds its lists about every tenth step, which takes three times as long. With the steps that print, 15% are slow.
- For a seldom op that is not the arrival's own, and that took its usual time, whether one rank ran it or all is taken from the last run for which a walk asked the peers.
