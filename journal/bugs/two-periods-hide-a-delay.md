# two-periods-hide-a-delay

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Sea ice runs in each second step and radiation in each third, so steps take 7, 22, 15, 22, 7 and 30 ms. A step of 7 ms in which a rank loses 10 more reads as usual, with no cause.

**Cause.** `src/steps/usual_step.cpp` knows only two clear lengths, and otherwise holds all steps against one median. A step that is not over it loses its known causes.

**Fix.** If no cycle has just two kinds, each place in a cycle is a kind of its own, provided that six steps in seven keep to their place's length. Places that are over twice as long as the median one, or long by a rank's fault, are held against the median one, so that output stays a cause.

**Tried first.** Holding every place above the median against it made each sixth step slow by 8 ms with no cause, since no op outlasted the usual step.

**Cost.** Each kind has only a sixth of the samples. Periods whose cycle is longer than six, such as 2 and 5, still share one median.

**Test.** `PartsWithTwoPeriodsHideNoDelay` in `tests/agent/step_shapes_test.cpp`.
