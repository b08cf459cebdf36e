# Bounds on finding, cutting and judging steps

| Bound | Past it | Known by |
| --- | --- | --- |
| `kMostCallsTried`, 64 calls | Eight of each frequency are still tried. Before, the steps' call could be left out in silence. | `TheStepsCallMayBeRarerThanManyOthers` |
| 256 barriers | Removed | `TheLoopsBarrierMayComeAfterManyOthers` |
| `kMostStages`, 4 in a row | Each is a step, and the steps name the other reading. | Generated models |
| `kMostFixedIterations`, 64 | A rarer call is still named as the other reading, unless it is named like output or came under 8 times. | Reading |
| `kMostRuns`, 256 turns | Medians are of a sample. | Reading |
| `kCandidatesOfOneSize`, 12, and `kMostCandidates`, 64 | The smaller barriers, and those with fewest generations, are not tried. `--component` and `--step-at` reach them. | Reading |
| 20,000 turns of under 0.1 ms | No steps, and readers are told how to name them. | `ASolverAloneGivesNoSteps` |
| `kMostGuessEffort`, 600,000 rows | The loop is chosen on what has been seen. | Reading |
| `kMostLaterLoops`, 8 | A further loop is not listed. `--step-at` reaches it. | Reading |
| `kMostUses`, 64 communicators in a marked step | If none of those covers it, it is walked from its mark. | `test_thousands_of_names_do_not_stall_the_agent` |
| `kLongestUnmarkedNs`, 2 s | A rank that has ceased to mark is no longer waited for. Steps then read as if only some ranks marked. | Reading |
| The budgets of `CallTimer` | `--step-at` ends with status 3, and says how many calls were timed. | `AHaloIsTimedOnlyWithinABudget` |
| `kHighestStep` | No `long` is higher. | `test_step_numbers_may_jump_as_far_as_a_long_goes` |
| `kMostStepCauses`, 16 | The rest is `unexplained_ns`. | Reading |
| `kMostGrownPhases`, 4 | The worst are listed, and the table of phases has all. | Reading |
| `kMostGenerationsAround`, 200,000 | A phase's usual time is of fewer steps, or null. | Reading |
| `kMostRanksLookedAt`, 8 | Output's rank is held against those eight, and the path's. | Reading |
