# spawn-ends-steps-in-silence

Fixed.

**How it showed.** A model that grew by `MPI_Comm_spawn` at step 30 of 150 read as a whole run of 30 steps.

**Cause.** Communicators that reach spawned processes are not recorded, and nothing said so.

**Fix.** The run prints one line when a rank spawns, and that is the reason of each step past the last.

**Test.** `test_a_spawn_is_named_where_steps_may_be_missing` in `tests/e2e/test_mpi_steps.py`.
