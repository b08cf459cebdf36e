# held-by-earlier-generation

Fixed. Found by a model testing 1593be0.

## How it showed

A step waited for a trigger that waited for the generation before. Its chain went to a punctual node, and had no cause.

## Cause

A trigger always carried its own generation's last arrival and path.

## Fix

If a generation was complete before an earlier one, its trigger carries that one's.

## Test

`ATriggerThatWaitedForTheGenerationBeforeLeadsToThatOne` in `tests/sim/release_test.cpp`.

## Cost

The wire version is 4.
