# unowned-delay-sum-too-small

Fixed. Found by a model testing 4885796.

**How it showed.** Once a slow link had become usual, its waits were no step's cause. The line under `top` gave 1.8 s for 4.4.

**Fix.** The sum takes in the generations' causes, as the rows by op do.

**Test.** `UnchargedDelays.CountAlsoIfEveryStepHasOne`.
