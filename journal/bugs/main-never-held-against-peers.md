# main-never-held-against-peers

Fixed. Found by a model testing 1593be0.

## How it showed

200 ms on every node's own thread was charged to one node, and one node's in step 0 was no cause.

## Cause

The question named the kind by the hash of `(main)`, but each place has a kind of its own.

## Fix

The question carries the link's own kind. A stretch too short for a link answers as zero. Before a baseline, a stretch
that polled for an event begins at that event.

## Test

`JudgeTheOwnThreadToo` in `tests/sim/peers_test.cpp`.

## Tried

Without the last part, a thread that polled for a slow node in step 0 was the cause of step 1.
