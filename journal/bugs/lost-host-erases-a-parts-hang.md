<<<<<<< HEAD
# The loss of a waiter's host erased a part's saved hang

Fixed. Found by a model testing 44e8e77.

**How it showed.** A rank on a healthy host held its part up. The host of those that waited was lost, and the run kept no hang.

**Cause.** A silent agent's report is dropped, so nobody was known to wait.

**Fix.** Silent ranks keep their saved waits for as long as all that held the part up are seen not to have moved.
The kill that followed then reached the healthy part first, and the hang was dated from that. So the death of ranks that a part does not wait for now leaves it as it was.

**Test.** `Hang.OfAPartOutlastsTheSilenceOfItsWaitersButNotItsEnd` and `SavedStall.OfAPartChangesOnlyWithTheDeathOfARankThatItAwaits` in `tests/query/hang_test.cpp`.
=======
# lost-host-erases-a-parts-hang

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A rank on a healthy host held up its part. Once the host of those who waited for it was lost, the hang was taken back, and the run kept none after its end. A whole job's hang outlasts the same fault.

**Cause.** `StallWatch::review_children` clears a silent child's report, so nobody waits, and `worth_saving` (`src/agent/missing/saved_stall.cpp`) gives an empty stall.

**Test.** `test_a_parts_hang_outlasts_the_host_of_those_who_wait` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
>>>>>>> main
