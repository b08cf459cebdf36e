# subreaper-rank-waits-for-the-keeper

Fixed. Found by a model testing 535f446.

**How it showed.** A rank that adopted orphans got the keeper as a child, and waited for it for ever.

**Cause.** The keeper was orphaned on purpose, and the kernel gives orphans to the nearest subreaper.

**Fix.** In such a rank, or a container's first process, the side process that starts the keeper stays as its subreaper. `wait()` does not see that one.

**Test.** `test_a_rank_that_adopts_orphans_gets_none_of_lastins` in `tests/e2e/test_mpi_as_alone.py`.

**Cost.** One more sleeping process on such a host.
