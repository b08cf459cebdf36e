# step-at-halo-gives-up-the-wait

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a halo of 50 fields, with one `MPI_Waitall` a step, 80 times a second, which is the manual's own example. After about 13 s, `--step-at MPI_Waitall` gives status 3 for the rest of the run: "only the first 1067 such calls were timed".
It showed in 3 of 3 runs. The control has 5 fields.

**Cause,** as read from the code of that commit: once the budget is used up, src/agent/facts/call_timer.cpp:95-96 gives up sites for good in the order of least work before them, however few calls they make. A wait follows its last post at once, so it goes before the posts, which take 99% of the budget.

**Fix.** The most frequent calls are given up first. Work before a call decides only among those that are made about as often.

**Test.** `OfARareCallOutlastTheBudgetThatOthersUseUp` in `tests/agent/step_shapes_test.cpp`.
