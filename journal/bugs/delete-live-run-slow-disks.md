# `delete` removes a recording run if the disks are busy

Fixed. Found by a model testing 1593be0.

**How it showed.** With syncs of 0.7 s it did at the first try.

**Cause.** Collectors that gave no answer in half a second were taken to say that nothing records.

**Fix.** It watches until all collectors but one have answered three times over 1.2 s, and any heartbeat in that
time refuses it. Otherwise the status is 3.

**Test.** `Evidence.ALiveRunIsNotDeletedHoweverSlowTheDisksAreAndADeadOneIs` in `tests/store/evidence_test.cpp`.

**Cost.** Deleting a run without a note takes 1.2 s more.
