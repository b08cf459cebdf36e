# queued-rank-reads-blocked

Fixed. Found by a model, in the balanced program under ASan.

## How it showed

A rank waited for its core for 28.0 of 28.1 ms, and the record said that its op was blocked.

## Cause

Any sleep since the last check, however short, made a whole loss `blocked`.

## Fix

For such a loss of 1 ms or more, the thread reads its time in the run queue. If that covers nine tenths, beyond all
other losses since the last reading, it was preempted.

## Test

`AMomentsSleepDoesNotMakeAWaitForTheCoreBlocked` in `tests/timeline/lane_writer_test.cpp`.

## Cost

One read of `/proc` after each sleep of 1 ms or more.
