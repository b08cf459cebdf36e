# regress-output-at-a-steps-end-names-healthy-op

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** All ranks wrote output for 10 ms before the mark of every third to sixth step. A healthy op was named with its whole usual time, and the output got 1.3 ms.

**Cause.** The part of a step before its mark is tiny in ordinary steps, so only those with output kept a path for it. `usual_part_ns` took the median of those paths for the usual, and so the output.

**Fix.** What the usual step has of a cause is at most that step's own time in the same leg.

**Cost.** None.

**Test.** `OutputBeforeTheNextMarkIsTheCauseHoweverOftenItComes` in `tests/agent/step_shapes_test.cpp`.
