# brief-collectives-read-as-messages

Fixed. Found by a model, in a loop of bare collectives.

## How it showed

A program that sends no message had 91% of its time under `(messages)`.

## Cause

A call under 5 us does not note what it awaited, and the default was a message.

## Fix

Such a call goes by its first entry.

## Test

`BriefCollectivesAreNoMessages` in `tests/agent/walk_test.cpp`.
