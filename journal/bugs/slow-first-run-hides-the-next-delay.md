# slow-first-run-hides-the-next-delay

Fixed. Found by a model testing 535f446.

## How it showed

24 nodes wrote a file in 500 ms the first time. The second time one took 320 ms for 20, and the step had no cause.

## Cause

From 20 nodes up, the first round alone made the baseline.

## Fix

A report counts first runs, and a baseline needs twice as many runs. Until then peers are asked.

## Test

`OfOneColdRoundMakesNoBaseline` in `tests/sim/like_work_test.cpp`.

## Cost

From 11 nodes up, a baseline comes up to one round later.
