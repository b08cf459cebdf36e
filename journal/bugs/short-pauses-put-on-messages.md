# short-pauses-put-on-messages

Open. Found by a model testing 1593be0.

## How it showed

A sender that is paused for under half a second between stamping and sending reads as a slow link. On the C API, a stop
of under 20 ms reads as a slow message.

## Cause

Pauses are seen by a beat of 200 ms, or 10 ms on the C API.

## Fix

Not tried, except for a paused receiver: see paused-receiver-blames-sender.md.
