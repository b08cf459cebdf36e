# many-open-barriers-drop

Fixed. Found by a model testing 1593be0.

## How it showed

With seven or more barriers open for longer than the rings reach, each with a different cause, a generation was dropped:
"its cause had left the rings, and too many other delays had to be kept".

## Cause

A path's summary has room for eight delays, and each open generation may need one of its own.

## Fix

The node that evicts a needed delay keeps it (`Evictions`), with the place of the one that the path lost before. The summary holds only
the latest place. A walk that must fold follows those places until it has the largest delay since its generation began.
Delays under a millisecond form a list of their own, since jitter would otherwise push the large ones out.

A larger summary was no option: it fills the C API's event, and each entry of a ring may have its own.

## Test

`HasItsOwnCauseWhenMoreGenerationsAreOpenThanASummaryHasRoomFor` in `tests/sim/long_path_test.cpp`, and `tests/record/path_summary_test.cpp`.

## Cost

Up to 2 MB on a node that evicts, and a message for each place. A generation is still dropped, with that reason, if one node has since
evicted 8,192 more delays of that size.
