# common-large-messages-blame-a-sender

Fixed. Found by a model testing 535f446.

## How it showed

All nodes of a ring sent 7 MiB in place of 4 KiB, and the last sender was charged nine tenths of the loss.

## Cause

A message within a host was always its sender's. Peers were asked only about ops.

## Fix

Peers are asked what the wait before the same op lost at that time, for messages of other senders. If most of it is
common, the cause becomes a relay of all nodes, since the store has no such scope for a message. A
gather has one receiver, and so no such peers. So a node keeps the transits of its latest 256 messages, and the root asks
what those of the other senders took. The receiver's own time for so much mail stays its own.

## Test

`OfSendingIsNoSendersFaultIfAllWereAsSlow` in `tests/sim/like_work_test.cpp`.

## Cost

A round of questions for each message within a host that lost a millisecond. Three stores for each message,
and 6 KB for each node.

## What failed

A typical transit for each size was considered. It would leave the first 20 large messages as wrong as before.
