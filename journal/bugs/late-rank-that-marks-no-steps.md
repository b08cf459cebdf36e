# late-rank-that-marks-no-steps

Fixed. Found by a model testing the fixes.

## How it showed

With marks on rank 0 only, rank 1's delay could be shown a step early or late, with no word.

## Cause

Rank 1 makes no call between the two collectives around the mark, so nothing shows on which side it was late.

## Fix

It cannot be known. The step that gets the delay says so, in `why` and in `number_doubt`. The same goes for a
communicator that may have been made in the first step, after a long set-up.

## Test

`ALateRankThatMarksNoStepsLeavesTheNumberInDoubt` and `ACommunicatorThatMayHaveBeenMadeInTheFirstStepLeavesADoubt` in
`tests/agent/`.
