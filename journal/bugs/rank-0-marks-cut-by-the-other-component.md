# rank-0-marks-cut-by-the-other-component

Fixed. Found by a model testing the fixes of steps. f195e2d has it too.

**How it showed.** Only rank 0 marked steps, and they were cut from the larger component's barrier. 14 to 20 of 90 healthy steps read `dropped`.

**Cause.** The markers' own barrier was taken only if it had over half as many ranks.

**Fix.** Any of two ranks or more will do.

**Test.** `MayBeThoseOfAComponentWithoutRank0`, now that [each step names its barrier](../steps-from-facts.md).
