# mail-under-limit-hangs

Fixed. Found by a model testing 1593be0.

## How it showed

A program that never had over 7.6 MiB unasked hung in its second step.

## Cause

Credit went back in lumps of 2 MiB, and the rest was kept for ever.

## Fix

A message that held its sender returns all credit at once, and so does each claim while such a message waits.

## Test

`MailThatWasAskedForNeverHoldsASenderBack` in `tests/sim/flow_test.cpp`.

## Cost

Between 6 and 8 MiB a sender may be held for one round trip.
