# short-pauses-put-on-messages

Open. Found by a model testing 1593be0.

## How it showed

A sender that is paused for under half a second between stamping and sending reads as a slow link. On the C API, a stop
of under 20 ms reads as a slow message.

## Cause

Pauses are seen by a beat of 200 ms, or 10 ms on the C API.

## Fix

Not tried, except for a paused receiver: see paused-receiver-blames-sender.md.

Two ways were weighed and not built. A beat short enough would wake every node a hundred times a second, and take a core that is
merely busy for a pause. Timing each send exactly would work, but the root must then ask the sender about every slow
message, and records wait for answers one after the other: on a lossy network they would back up until they are dropped.
The sender would have to report late sends unasked.

## Test

`tests/e2e/known/test_runtime.py`, which is expected to fail.
