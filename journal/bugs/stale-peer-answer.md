# stale-peer-answer

Fixed. Found by a model testing 1593be0.

## How it showed

A node that was 10 ms slow a step earlier was charged all of 100 ms that every node lost.

## Cause

For 250 ms, "not alike" stood for any delay of the same node.

## Fix

A cause of a millisecond or more is always asked about. Records wait for answers one after the other, so one that is 200
ms behind may reuse the answer for the same node and under twice the excess.

## Test

`AreAskedAgainInTheNextStep` in `tests/sim/peers_test.cpp`.

## Cost

A node that is always 1 ms slow costs about 8 questions a step, where it was 8 in 250 ms.
