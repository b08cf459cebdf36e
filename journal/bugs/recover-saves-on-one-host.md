# `recover` with one collector down put all three copies on one host

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** Nine standing collectors were on three hosts. A run had their list in another order, never reached them, and left a file. One collector was down during `recover`.
Up to 9 of 48 barriers then had all copies on one host, and read `saved`. They were gone once that host was replaced. The first `recover` also gave status 3, though eight were up.

**Cause.** Such a writer guesses the places. `with_true_places` (`src/store/reader/admin.cpp`) mended the guess only if every collector had answered, for fear that an absent one held the log. The launcher's note went the same way.

**Fix.** Any one answer is enough. A writer sends no log before a collector has told it the hosts, and `recover` and the note work out the same places, so no absent collector holds a log under a guess.
A log whose first records are missing from the file has been stored, and stays. If no collector answers, nothing is written, and there is no note.

**Cost.** That reasoning fails if collectors were moved to one host after the run, and all that hold such a log are away. `recover` then gives the log new places. This was not tried.

**Test.** `Evidence.GuessedPlacesAreNotKeptWhicheverCollectorsAreAway`.
