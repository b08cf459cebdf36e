# intel-world-callback-not-recorded

Open. It is what the fix of [world-callback-not-recorded](world-callback-not-recorded.md) left.

**How it shows.** Under Intel MPI and MPICH's other relatives, collectives in a delete callback of `MPI_COMM_WORLD` are no generations.

**Cause.** The recording ends in an attribute of `MPI_COMM_SELF`, before those.

**Tried.** With the attribute on the world, [a job hung](finalize-callback-deadlock.md) if a callback failed on one rank.

**Test.** `test_a_callback_of_the_world_is_recorded_under_mpichs_relatives` in `tests/e2e/known/test_probe.py`.
