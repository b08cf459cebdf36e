# delay-hidden-by-rhythm

Fixed. Found by a model testing f195e2d. The fix of [delays-lost-among-workers](delays-lost-among-workers.md) had caused it.

## How it showed

Steps take 10 ms, and 50 ms in every tenth, with output. A reader that runs five steps ahead is 70 ms late five times, and each makes a step take 40 ms.
None had a cause. 1593be0 named all five.

## Cause

A delay that was mostly over before its generation began was taken for absorbed if any sixteenth of the recent generations was as long.

## Fix

The period that best fits the latest 64 lengths says what this generation should have taken. A cause stays if the generation is longer than that
by eight mean errors of the fit and an eighth of the delay.

Where long steps come at no short period the errors are large. So each length is also kept with the shares of its ops, in 16 groups, and counts only for a generation whose path has half of that work.
Keeping just the longest op had left long steps of many short ops to hide a delay. The shares take 1 KB for each barrier at its root.

The shares alone made an absorbed delay a cause in seed 2357, whose path had other work than the long generations before it. A generation that a sharp cycle foretold needs no like work.

## Tried

Without the eighth of the delay, one more of `OneDelay`'s first 1,000 seeds failed (223): a generation 32 after the delay got all of it.

## Test

`LongerStepsWithOutputHideNoDelayInAnother` in `tests/sim/rhythm_test.cpp`.
