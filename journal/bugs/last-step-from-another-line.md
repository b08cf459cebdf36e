# last-step-from-another-line

Fixed. Found by a model testing the fix of [final-output-adds-a-step](final-output-adds-a-step.md), which had caused it.

**How it showed.** A loop of 40 steps made its last one by a call of its own. It had 39, with no doubt, and a delay of 100 ms was in none.

**Cause.** The ops of that step had other names, so it passed for output.

**Fix.** A path of about as many links leaves it open, and the step is kept.

**Test.** `LastStepWithHalos.IsKeptIfItsOpsOnlyHaveOtherNames`.
