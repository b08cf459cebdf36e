# ready-order-ignores-unread-mail

Fixed. Found by a model testing 1593be0.

## How it showed

An op that the program's thread spawned overtook one whose message had come 15 ms before.

## Cause

Mail stays in the socket while all workers are busy.

## Fix

`spawn()` of a ready op first reads the socket if nobody is listening.

## Test

`SpawnsBehindWhatAMessageHasReleasedAlready` in `tests/runtime/own_thread_test.cpp`.

## Cost

One system call, every 10 us at most.
