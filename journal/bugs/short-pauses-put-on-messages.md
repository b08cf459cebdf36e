# short-pauses-put-on-messages

Fixed. Found by a model testing 1593be0.

## How it showed

A sender that is paused for under half a second between stamping and sending read as a slow link. On the C API, a stop
of under 20 ms reads as a slow message.

## Cause

Pauses were seen only by a beat of 200 ms, or 10 ms on the C API.

## Fix

A node times each message to another host from its stamp until the datagram has left, and keeps the latest 512 that took half a millisecond.
The root asks the sender about each slow message of a millisecond or more. A late send counts if it went to that peer, is about as long,
and lies at that time to within the question's round trip. For a paused receiver see paused-receiver-blames-sender.md.

Records wait for answers one after the other, and a lossy network has a slow message in most. So these answers are given up as the peers' are,
and records that are behind wait for them half of the time at most. The cause then stays the link's.

## Tried

A beat short enough would wake every node a hundred times a second. A send time in the datagram would miss a pause between that reading
and the system call. The earlier test stood for a late send by a slow link and a pause beside it, where
the link really was slow. The simulator now has `pause_in_send`.

## Test

`tests/sim/late_send_test.cpp`. On real processes, with a preload that stalls a node's `send` for 40 ms, 50 of 51 stalls read as a slow link before, and now all 51 are the node's.

## Cost

A reading of the clock for each datagram of the program's to another host, and a round trip for a record with a slow message between hosts.

## What cannot be told

On the C API the program sends and reads for itself. Without receive stamps, the calls that lastin sees are the same for a slow message and for a stop between two beats.
So within a host, a message that is under 200 ms late is `unknown` there, and no node is charged. See `test_a_brief_stop_of_a_reader_is_not_charged_to_the_sender`.

Still open: [brief-stop-reads-as-a-slow-link](brief-stop-reads-as-a-slow-link.md).
