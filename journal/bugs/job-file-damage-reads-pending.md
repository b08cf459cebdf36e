# One damaged file of a job makes saved generations read `pending`

Fixed. Found by a model testing 1593be0.

**How it showed.** In a job on two hosts, slot 0's file was emptied, cut or had a sector zeroed. Up to 600 of 600
saved generations read `pending`, beside two whole copies.

**Cause.** A file cannot know that it was cut short, and a bad frame passed for a torn end. The reader took the
shorter file's word.

**Fix.** A collector leaves its file's size beside it. A file that is shorter, or has a bad frame, proves nothing by
what it lacks. An entry that another file holds is then added to that slot, and counts as saved even where nothing
can be written.

**Test.** `JobDamage.WhatIsWholeAnywhereIsReadBeforeAndAfterARepairAndNothingTurnsPending` in
`tests/store/job_damage_test.cpp`, which is seeded.

**Cost.** Three more small files for each job, and one more open for each question. A cut exactly between two
commits of a killed collector's last second cannot be seen. So the collectors that were killed with their job are given whatever another holds
(`JobDamage.ACutBetweenAKilledJobsLastCommitsTurnsNothingPending`). Noting the size after each commit would have put a second file on the writers' path.

**On the way.** A killed job's torn ends were first called damage, which left a job on a full disk in doubt for good.
Treating every file's lack as unsure would make two copies on one host saved whenever the other
host's collector was killed. Keeping the size in the `.status` file broke scripts that wait for that file to go.

**Later.** If all of a killed job's files were cut at one commit, its last second still read `pending`. A file's header now has its synced length, which outlives a cut
(`JobDamage.OneCutInAllOfAKilledJobsFilesIsSeenByTheirHeaders`). That costs a write of 16 bytes after each sync, and no further sync. Earlier versions read such a file from its start.
