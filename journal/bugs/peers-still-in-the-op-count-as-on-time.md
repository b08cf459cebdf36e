# peers-still-in-the-op-count-as-on-time

Fixed. Found by a model testing 535f446.

## How it showed

Four nodes stalled in a read, and the first to get through was charged.

## Cause

A node with one worker did not note its running op, and answered with no run.

## Fix

It notes the op, and answers with its length so far. If that is less than the late run, it puts the answer off for up to
200 ms, and beyond that gives no evidence. Under MPI, a rank in unended work that began at the same call votes likewise,
but is not waited for.

## Test

`OfPeersThatAreStillInItCounts` in `tests/sim/like_work_test.cpp`.

## Cost

Two stores for each op. A record can wait 200 ms longer.

## What failed

Without putting the answer off, two seeds of `OneDelay` read unknown. Under MPI, the work after a loop's end at first
passed for an unended run, so its number must match too.
