# Causes that are not ops on the path

## An op that keeps one of several workers

Two workers run eight tiles of 2 ms. An output op that nothing waits for takes 30 ms on one, so the tiles take 16 ms on the other.
Every link of the true path is ordinary, and the culprit is still running when the barrier triggers. Records had no cause, and the
property test excused that. Without the excuse it failed on 2 of its 12 graphs.

How much did the hog cost the op that queued? Worked by hand, in ms, for tiles of 2 ms:

| Estimate | 8 tiles, 2 workers | 20 tiles, 16 workers | 32 tiles, 16 workers |
| --- | --- | --- | --- |
| The truth | 8 | 0 | 2 |
| The time for which both overlapped | 14 | 2 | 4 |
| That, divided by the workers | 7 | 0.1 | 0.25 |
| The start of the op that was ahead by the hog's share of the queue | 8 | 0 | 2 |

The last was built. It needs the start times of recent ops, which is one store for each op, and only with several workers.

The hog is a link in the chain, so that the chain reaches its cause, and lasts only as long as it cost, so that the path still adds up.
A link of its full length would charge a long hog again, and more, in each step. That happened once anyway, in the step in which the hog
ended and handed its worker over (30 ms, after 9 had been charged), so such a handover now counts as a hog too.

## The program's own thread

All its stretches had one name and no typical duration. One duration for all would flag the long stretch of each step against the many
short ones, so a stretch is compared with those between the same two calls. Stretches too short for a link still count towards that, or a place
that is nearly always quick would never get a baseline.

A thread that polls for a trigger has a long stretch whenever any node is slow. It is not blamed if an event came near the stretch's end
with at least half as much new excess behind it.

Short stretches also hid a fault in who was last. An arrival within 20 us of the thread's previous call took that call's time, and the node that
was truly last was missing from `ready_last` in 865 of 997 generations. Each call now has its own time.
