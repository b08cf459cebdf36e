# empty-neighbour-lets-outage-take-rows

Fixed. Found by a model testing 359bbbf8. It is what [narrow-outage-loses-runs](narrow-outage-loses-runs.md) left.

**How it shows.** The same few pages of a folder's three files give `EIO` for a while, so all three collectors wait. The operator moves one file away, as the manual allows, and records again.
The other two at once commit repairs without those rows. After the outage the saved steps give status 3 for good, though both files were whole. It showed in 4 of 4 runs.

**Cause.** The repair asked only whether a neighbour's file had no failing page. That is true of a new, empty one.

**Fix.** The neighbour must be able to give the rows back. It reads whole, has no loss mark, and holds each log that the damaged file still lists, as far as that file had packed it, unless it has deleted the run.
Loose rows are not asked for: the last of them may be on one disk only, and a collector would then wait for ever.

**Not chosen.** Comparing the files' sizes is a guess, since collectors pack at different times.

**Test.** `RepairTest.ABadSectorIsMendedButNoOutageIsTakenForOne`, now with a neighbour that is empty, behind or just repaired. Its earlier "whole" neighbour was a line of text, which is the bug. It failed without the fix, and the tester's script holds with it.
