# A failed folder and a stall at once split the roll call

Open. Found by a model reading the code, and reproduced by another.

**How it shows.** Rank 1 answers the roll, and then loses its file system. Rank 0 finds all present, and stalls for over 10 s before it says so. Rank 1 goes on unprofiled, and rank 0 waits for it for good.

**Cause.** A rank that cannot read the verdict waits only so long for [another's word](../waits-of-the-application.md#agreeing-when-the-folder-fails).

**Why it is not fixed.** Rank 1 sees the same if rank 0 has no lastin, and then the word never comes. It may not ask, since a wildcard receive of such a rank would take the question. So any limit hangs this job, and no limit hangs that one.

**Test.** `test_a_job_runs_though_a_folder_fails_and_a_rank_stalls_at_once` in `tests/e2e/known/test_probe.py`.
