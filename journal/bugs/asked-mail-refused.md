# asked-mail-refused

Fixed. Found by a model testing b8ab7e0.

## How it showed

The own thread sent 24 parts of 16 MiB that had all been asked for, and the 16th threw.

## Cause

Mail on its way counted as not asked for.

## Fix

At the limit, `send()` waits until the receiver has had the earlier mail and has counted it. That needs nothing of the receiver's program.

## Test

`ThatWasAskedForIsNotRefusedWhileItIsOnItsWay` in `tests/runtime/api_test.cpp`.

## Cost

Such a send blocks while the receiver is paused.
