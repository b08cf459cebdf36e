# regress-slow-ranks-further-turns-put-on-all

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** A rank with 7 ms more work in every step alone took 16 further turns of a loop. They were put on all ranks.

**Cause.** `who_turned` took the rank's usual lead off the margin twice: as the usual margin, and as the generation's cause for the same op.

**Fix.** Only what a cause has beyond the same one in the usual steps is taken off.

**Cost.** None.

**Test.** `FurtherTurns` in `tests/steps/step_judge_test.cpp`.
