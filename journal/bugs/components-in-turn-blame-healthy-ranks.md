# components-in-turn-blame-healthy-ranks

Fixed. Found by a model testing 535f446.

## How it showed

Two models took turns, and the ocean's ordinary step was charged to one of its ranks as seldom work.

## Cause

A rank outside the barrier was held against all ranks that did any seldom op. The members' own short op after their
receive made the median.

## Fix

It is held only against other outsiders. An idle one has no vote if the path does not pass through its component.

## Test

`OfAModelThatIsSeldomWaitedForIsThatOfItsOwnRanks` in `tests/agent/like_work_test.cpp`, on the tally alone.

## Cost

One more histogram in each such answer.

## What failed

A simulated job did not show it, since all its ranks make the same calls.
