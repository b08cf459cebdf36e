# Bounds on finding, cutting and judging steps

| Bound | Past it | Known by |
| --- | --- | --- |
| `kMostCallsTried`, 64 calls | Eight of each frequency are still tried. Before, the steps' call could be left out in silence. | `TheStepsCallMayBeRarerThanManyOthers` |
| 256 barriers | Removed | `TheLoopsBarrierMayComeAfterManyOthers` |
| `kMostStages`, 4 in a row | Each is a step, and the steps name the other reading. | Generated models |
| `kMostFixedIterations`, 64 | A rarer call is still named as the other reading, unless it is named like output or came under 8 times. | Reading |
| `kMostRuns`, 256 turns | Medians are of a sample. | Reading |
| `kMostRivals`, 32 barriers of one size with a loop each | Those with fewest turns are not tried as the loop around the others, and nothing says so. | Reading |
| `kMostFastSteps`, 20,000 | No steps, and readers are told how to name them. | `ASolverAloneGivesNoSteps` |
| `kMostHeldBytes`, 24 MiB | The loop is chosen, or a leap judged, on what has been seen. | Reading |
| `kMostMarks`, 2^18 with no generation | The oldest are forgotten. Their steps made no collective. | Reading |
| `kMostTailCalls`, 2^20 | More than the 2 s that are held. | Reading |
| `kMostStepsLogs`, 9 | Marked steps read `dropped`, with the reason. A tenth loop that is not marked is in no step, as the manual says. | `MarkedStepsThatAreFollowedNoFurtherReadDropped` |
| `kHighestStep` | No `long` is higher. | `test_step_numbers_may_jump_as_far_as_a_long_goes` |
| `kMostStepCauses`, 16 | The rest is `unexplained_ns`. | Reading |
| `kMostGrownPhases`, 4 | The worst are listed, and the table of phases has all. | Reading |
| `kMostGenerationsAround`, 200,000 | A phase's usual time is of fewer steps, or null. | Reading |
| `kMostRanksLookedAt`, 8 | Output's rank is held against those eight, and the path's. | Reading |
