# stop-reads-as-queued

Fixed. Found by a model, with ROMS on eight ranks and four cores.

## How it showed

Of eight ranks that were stopped for 0.3 s in turn, the first two were named, and the others read "a wait of unknown
cause". 1593be0 named six or seven.

## Cause

The fix of [queued-rank-reads-blocked](queued-rank-reads-blocked.md) set the time in the run queue against the losses
that had been counted. Ranks that yield lose much time in pieces too brief to count. After a few seconds those added up to
more than a stop, which then read as turns on a shared core.

## Fix

The time in the queue is set against all time off the CPU since the last reading.

## Test

`BriefWaitsForTheCoreDoNotHideALaterStop` in `tests/timeline/lane_writer_test.cpp`.
