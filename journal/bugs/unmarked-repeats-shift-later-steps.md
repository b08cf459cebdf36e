# unmarked-repeats-shift-later-steps

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** Two jobs without marks are read as one experiment. A step of the second has a number that is right only if it repeated none of the first's, and no `number_doubt`.

**Cause.** `src/query/commands/experiment/experiment.cpp` counts on from job to job, and cannot tell repeats.

**Fix.** Nothing that a job records tells whether its first unmarked step repeats an earlier job's. So each job that counts on from another says so in `number_doubt`, in every interface. The numbers are as before.

**Test.** `ChainOfJobs.DoubtsTheUnmarkedStepsOfALaterJobWhichMayBeRepeats` in `tests/query/unfinished_runs_test.cpp`.
