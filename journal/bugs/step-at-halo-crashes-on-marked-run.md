# step-at-halo-crashes-on-marked-run

Fixed. Found by a model testing 535f446.

**How it showed.** `top --by rank`, `report` and `profile` died of SIGSEGV with `--step-at` on a halo in a run with marks.

**Cause.** A range of steps was halved until one barrier spanned it, and a single step that lay in two generations of the marks' barrier never passed.

**Fix.** A single step is not split.

**Cost.** None.

**Test.** `StepsOfAHalo.CanBeRankedInARunThatMarksOthers` in `tests/query/unfinished_runs_test.cpp`. It also ended 5 of 96 seeds of `tests/less_evidence`.
