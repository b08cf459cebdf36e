# Testing the answers for MPI models

A model wrote programs in the shapes of ocean and weather models, and held lastin's answers at b8ab7e0 against what each program
injected or logged. There were about 250 runs of two to four ranks on four cores of a shared machine, nearly all under Open MPI 4.1.
Several hosts were stood in for by `--transport udp`. This page tells what b8ab7e0 did; later commits may have mended some of it.

## Finds

Each was repeated, and passed with its trigger left out.

| What happens | At 1593be0 | Cause, as read in the code |
| --- | --- | --- |
| An atmosphere and an ocean run side by side with no common collective. A sleep of 20 ms early in the ocean's step is put on its next, healthy op, often on another rank, which then leads `top`. An output server has the same. | The same | The walk stops at the atmosphere's previous trigger, even on a rank that is no member. The ocean's ordinary op is then taken for seldom work. |
| One rank always needs 360 us for a solver's stencil and the others 300, with a halo before the sum. It costs 11% of the run, and the last lines say that no rank cost 1%. At 750 us for 500, it is charged 69 ms of 1.2 s. | The same | A sampled path stands in for other generations with its causes' excess taken out. |
| Marked steps end without a word if their communicator is replaced, or if the one that was chosen is used only in the first steps. Later ones read "the run ended before it". | The same | Marks are tied to one barrier for good. |
| In an unmarked model whose solver makes the only collective, each long delay inside the solver adds a step: 204 for 200. | Iterations were steps | The cut goes by the gap, and does not take faults off as the search does. |
| In such a model, marked and healthy, `profile` and `top --by op` give 87% to "physics (seldom run)". | The same | `learn_lead_in` needs another call before the solver. |
| A rank is always slow in one op, and is late once in another. `top --by node` says that it is always slow in the other, or in "a pause". | It named the one delay's step | The sum of a rank's causes takes the op and kind of its worst one. |
| All ranks run 30 ms of radiation in every tenth step. One that is 40 ms late in it is charged 70 ms. | The same | Peers count as alike only past half of the late rank's excess. |
| One that always needs 36 ms for that radiation costs 9% of the run, and is charged under 0.5%. | The same | Up to a quarter beyond the peers goes to all ranks. |
| In such a step, a delay's stack shows the shared work, in 20 of 21. | The same | Not found. The watchdog's budget is a guess. |
| All ranks make extra sub-cycles in every tenth step. In about one run of three, a rank that was once late in that op is charged for most of them. | Seen too | The step judge remembers the op as that rank's alone. |
| If an OpenMP thread other than the master exchanges the halo, a late thread on one rank reads as all ranks alike, in 8 to 12 of 12. | The same | The master's wait for its team is work on every rank. |
| A delay after a marked step's last collective is in the next step's `phases` in the API, and in its `margin_ns`. | All answers had it in the next step | Phases are read from whole generations. |
| With the check at the loop's top, `--step-at` shows a delay one step later than the found steps do, for the same call. | The same | It begins a step with the generation that ends at the call. |

## What held

| Tried | Result |
| --- | --- |
| 33 shapes, marked on all ranks: halos, sub-cycles, solvers, lagged and pipelined sums, transposes, nests, output, retries. 13 or 14 random delays of 20 ms in each. | Every step had its number. Delays were in their step and on their rank, except as above and in the last step. |
| 11 of those with `--transport udp` | All 143 delays were named, and no step was dropped. |
| 224 stops of 80 ms in 16 runs, of which 7 ended with a rank killed | 223 were charged to the stopped rank at four fifths or more of the step's loss, and the other at less. Each killed rank was named, and no step was unsaved. |
| 23 kinds of slow step: two delays, longer solves, serial and gathered output, work on all ranks | The rank, scope and size were right, except for extra sub-cycles. |
| `compare` of 16 pairs of runs and 4 pairs of windows | The op that had slowed was listed. Its rows by rank share the faults of `top` above. |
| Earlier rounds' cases, in 22 set-ups under MPI | They named the right rank or scope. |

No collector or agent was killed or cut off here. Fortran, real hosts, the viewer and large sizes were not tried.

## Seen, and leads

- Unmarked loops still miscount. Of 199 steps, a first step at its own call site gave 198, and such a step in every 17th gave 187.
  A solver with a check in every tenth step gave 20, and one of 6 to 35 iterations with no other collective gave 4,115.
- A delay after the last marked step's last collective is in no step.
- If only every fifth marked step makes a collective, it holds the time and the delays of all five, and `why` does not say so.
- Steps with 40 sub-cycles of 300 us where 20 are usual mostly have no cause.
- Once, with `--transport udp`, marked steps were cut from half of the ranks although the world had a sum in each step. The choice seems to
  turn on which records have arrived.
- If two components mark with their own counters and share a collective, the higher numbers win, and three steps of four read `dropped`.
- `profile --from --to` on marked steps can differ from their sum by most of a step, since it takes whole generations.
