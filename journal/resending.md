# When to send a datagram again

## The problem

An acknowledgement waits up to 40 ms for the next step's message to carry it, so the resend timer was a fixed 100 ms. A barrier of
24 nodes sends 46 datagrams a step, and each lost one holds all nodes. So with 0.1% lost, a step of 3 ms took twice as long.

## What was tried

The slowdown of the mean step with 0.1% of datagrams lost, in the simulator, with 20 us a message:

| Resend after | 24 nodes, 3 ms | 128 nodes, 3 ms | 1,000 nodes, 25 ms |
| --- | --- | --- | --- |
| A fixed 100 ms | 101% | 481% | 318% |
| TCP's estimate, with acknowledgements still held back | 2.5% | 16% | 106% |
| TCP's estimate, with acknowledgements at once | 0.7% | 3.3% | 1.6% |

The second is the third without one line, that which sets `answer_now` in `net/edge.cpp`. A trigger's acknowledgement then comes a
whole step later, so each lost trigger costs a step.

The third doubles the datagrams, and wakes a node during its ops: processor time rose from 134 to 205 us a node and step. A healthy
run must not pay that. So it is used only for 30 s after some node has seen a loss, and each datagram passes the remaining time on.
Had each edge to find out for itself, each would first lose 100 ms.

## What counts as a loss

| Sign | Outcome |
| --- | --- |
| Any resend that brings new bytes | Reordering by 5 us set it off in a run without loss. |
| Only a resend after the timer | Missed losses that a later message exposed, up to 40 ms late. A run was 6.4% slower. |
| A resend that brings new bytes after the timer, or after a wait of over 2 ms | Kept |

## What else it showed

On 24 machines the fixed timer first seemed to cost only 3%. `replay` calls `finish()` at its start, and the root then took a
census of the whole tree every few milliseconds, which exposed every gap. Censuses now slow down to two in 100 ms. The table's first row
is with that change, and its second without.

A gap was ignored while resends were backing off, so that a node which was back from a cut could wait 400 ms more. It now ends the wait.
