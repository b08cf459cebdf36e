# zeroed-commits-pass-for-torn

Fixed. Found by a model testing the fix of [sound-job-reads-damaged](sound-job-reads-damaged.md), which had caused it.

**How it showed.** The last block of all three files of a killed job was zeroed. 20 to 38 saved generations read `pending`, and `verify` exited with 0.

**Cause.** Zeros counted as one torn commit even if they covered many.

**Fix.** They count so only from the start of a frame, and otherwise give status 3. Zeros that begin just there, in all three files, still look like a cut.

**Test.** `JobDamage.ZerosThatBeginInsideACommitAreNoTornWrite`.
