# old-killed-job-cut-reads-whole

Fixed. Found by a model testing the fix of [sound-job-reads-damaged](sound-job-reads-damaged.md), which had caused it.

**How it showed.** The files of a killed job of 0.1.0 were emptied, or were an older copy. Saved generations read `pending`, and `verify` could exit with 0.

**Cause.** Any file that ended on a frame passed for one that 0.1.0 had repaired.

**Fix.** It must also have as many logs and generations as its status says.

**Test.** `JobDamage.ACutInAKilledJobOfTheLastReleaseDoesNotPassForItsRepair`.
