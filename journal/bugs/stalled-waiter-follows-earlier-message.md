# stalled-waiter-follows-earlier-message

Fixed. Found by a model testing f06a1ec.

## How it showed

Of two messages with one tag the second was late. In 9 of 427 trials on a stalling machine, the wait for it read `unknown`.

## Cause

A wait is taken to have been over as much before its end as its rank lost in it. That put the second message after it, and the first, if it was a little late too, inside.

## Fix

The later message is followed if the waiter had its core for 250 us after the earlier one.

## Test

`AWaitersBriefStopDoesNotHideTheMessageThatItAwaited` in `tests/agent/uneven_ranks_test.cpp`.
