# Testing the fixes of the readers and of MPI steps

A model read the changes to `src/query`, `src/serve`, `src/agent` and the step builder between 1593be0 and ce1cd5a, and ran the same
programs under both builds, with two to four processes on three cores. It looked for answers that had become worse. This page tells
what ce1cd5a did; later commits may have mended some of it.

## Finds

| What happens at ce1cd5a | At 1593be0 | Cause, as read in the code |
| --- | --- | --- |
| A marked step does its sum first and its work after. `why step 150` says 42 ms, but `profile --from 150 --to 150` says 3 ms, and gives the 42 ms to healthy step 151. The whole run's elapsed time exceeds the sum of its steps. | Both agreed, on step 151. | Steps are cut at the mark, and `profile` still takes whole generations. |
| Each of 120 unmarked steps has 8 sub-steps with a sum, a check, and a solver of exactly 20 quick sums. lastin counts 960 steps. If the solver's count varies, it counts 120. | 120 | `loop_between_bursts` takes the solver for occasional output. |
| A model duplicates its communicator once, before a loop with its check at the top. If what came before took about half a step to a step and a half, step numbers are one too high. MPI's own start is often enough for steps of 20 ms. | Right | `is_made_in_loop` guesses from that time. |
| `why --at 14:30` refuses a runtime run that 1593be0 recorded, however short its set-up. | It answered, late by the set-up. | Such a store does not hold the set-up's length. |
| Only rank 0 marks, and most of a step's work follows its sum. Another rank's delay before the sum was shown in the step before, in two runs of three. | Right. With the work before the sum and the delay after it, both builds show the next step. | `cut_ns` guesses on which side of the mark the delay lay. |
| After one stray `lastin_step(99999999)`, `list` and the CSV export print a row for every skipped number, and the Perfetto export refuses the run. The rest of the run is one step. | The list was short, and the rest was one step too. | Any jump is now taken. |

## What held

| Tried | Result |
| --- | --- |
| Marks by all ranks, by one, in turns, by a rank that stops marking, and by one whose numbers lag; work before or after the sum | The injected delay was in its step, on its rank, except as above. |
| Step numbers that jump by four billion, or go by the date | `top`, `profile`, `compare`, `why --at`, `report` and `verify` answered within 2 s. |
| Unmarked loops with a solver, occasional diagnostics, occasional output or a skipped call | 120 steps for 120. |
| A model with 28 faults of 14 kinds | `why` named each. |
| Two MPI stores and a runtime store of 1593be0 | `top` and `profile` agreed between the builds, apart from rounding. On the runtime store, 2,218 checks of the API against a full list found no difference. |

No process or collector was killed, paused or cut off here, and nothing ran on several hosts or at a large size.

## Seen, and leads

- Both builds count 504 steps for 120 if every fifth step has a sub-cycle of 20 to 22 sums.
- Both number the steps one too high if the check is at the loop's top and the set-up lasts about one step.
- `compare` now has one row for all collectives, where it had one for each call.
- Not tried: `serve` answers one request for totals at a time, so one slow request may hold up twelve readers' rankings.
- Not tried: marks on a communicator that is remade, marks from a second thread, and marks across dropped generations.
