# regress-one-ranks-turns-put-on-all

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** Rank 1 was always last by 4 ms. In a few steps rank 2 alone had 55 floats for 10, and was last by 5 ms. The cause had the scope `all`.

**Cause.** `charge_extra_turns` took the usual margin off this one's, though it was another rank's.

**Fix.** Only the margins of steps in which the same rank was last count. See `regress-turns-of-all-put-on-a-late-rank`.

**Cost.** None.

**Test.** `FurtherTurns` in `tests/steps/step_judge_test.cpp`.
