# regress-later-sum-makes-step-borders-flip

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** From step 40 on, unmarked steps begin with a further sum. The healthy step before a delay read 23 ms for 14.5, with a healthy op as its cause, and other delays were one step late.

**Cause.** The fix of [diagnostics-window-shifts-steps](diagnostics-window-shifts-steps.md) decided anew in each step whether it begins at the further sum, by the length of its work. A delay turned that decision.

**Fix.** That fix is undone.

**Cost.** Its bug is open again.

**Test.** `ADelayAfterALaterSumMovesNoBorder` in `tests/agent/step_causes_test.cpp`, which fails if that fix is put back.
