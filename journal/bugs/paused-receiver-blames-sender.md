# paused-receiver-blames-sender

Fixed. Found by a model testing 1593be0.

## How it showed

A node was stopped for 1 s while a halo of 256 KiB was due. Its neighbour was charged with a slow message.

## Cause

A stopped receiver acknowledges nothing, so the rest of a long message leaves only after the pause. All transit was the
sender's.

## Fix

An edge notes the time from the last bytes of a quarter window or more until its acknowledgement has left. What of an
unusual transit lies in those times is a `relay` of the receiver. That holds for mail, arrivals and triggers.

## Test

`PausedReceiver` in `tests/sim/flow_test.cpp`. It pauses before and during one long message, and many short ones.

## Cost

One reading of the clock for each urgent acknowledgement.

## Tried

The pause detector was not used: it beats every 200 ms, and so misses shorter pauses.
