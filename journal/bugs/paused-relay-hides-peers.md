# paused-relay-hides-peers

Fixed. Found by a model testing f06a1ec.

## How it showed

Five nodes lost 100 ms alike, and four of them lay behind a paused node. The fifth was charged. This was only simulated.

## Cause

Peers that did not answer counted as not running the op.

## Fix

If no node that runs the op was heard, and some node did not answer, the time is `unknown`.

## Test

`BehindAPausedRelayLeaveNoNodeWithADelayOfAll` in `tests/sim/peers_test.cpp`.
