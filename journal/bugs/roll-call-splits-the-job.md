# roll-call-splits-the-job

Fixed. Found by a model reading 535f446.

**How it showed.** A rank that had answered the roll, and could not read the verdict, went on unprofiled while the others waited for it for ever.

**Cause.** The verdict reached ranks only through the folder.

**Fix.** Ranks that have read it tell their neighbours by MPI, and a rank in doubt listens for that. [The waits](../waits-of-the-application.md) has the design.

**Test.** `test_a_rank_that_cannot_read_the_verdict_hears_it_from_the_others` in `tests/e2e/test_mpi_stages.py`.
