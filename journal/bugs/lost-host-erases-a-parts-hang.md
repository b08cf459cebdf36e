# The loss of a waiter's host erased a part's saved hang

Fixed. Found by a model testing 44e8e77.

**How it showed.** A rank on a healthy host held its part up. The host of those that waited was lost, and the run kept no hang.

**Cause.** A silent agent's report is dropped, so nobody was known to wait.

**Fix.** Silent ranks keep their saved waits for as long as all that held the part up are seen not to have moved.
The kill that followed then reached the healthy part first, and the hang was dated from that. So the death of ranks that a part does not wait for now leaves it as it was.

**Test.** `Hang.OfAPartOutlastsTheSilenceOfItsWaitersButNotItsEnd` and `SavedStall.OfAPartChangesOnlyWithTheDeathOfARankThatItAwaits` in `tests/query/hang_test.cpp`.
