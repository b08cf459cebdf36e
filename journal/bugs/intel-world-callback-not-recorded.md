# intel-world-callback-not-recorded

Fixed. It is what the fix of [world-callback-not-recorded](world-callback-not-recorded.md) left.

**How it showed.** Under Intel MPI and MPICH's other relatives, collectives in a delete callback of `MPI_COMM_WORLD` are no generations.

**Cause.** The recording ends in an attribute of `MPI_COMM_SELF`, before those.

**Tried.** With the attribute on the world, [a job hung](finalize-callback-deadlock.md) if a callback failed on one rank.

**Fix.** If any rank has made a delete callback, the recording ends after the library's `MPI_Finalize`, as for Open MPI 4, and at the same cost.

**Test.** `test_a_callback_of_the_world_is_recorded_under_mpichs_relatives` in `tests/e2e/test_mpi_start_and_end.py`.
