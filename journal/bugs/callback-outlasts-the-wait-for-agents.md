# callback-outlasts-the-wait-for-agents

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One host's delete callback on the world takes 12 s. Each rank runs in a process namespace that ends with it, as a step of Slurm's does. The run reads `incomplete`.

**Cause.** A rank waits only 10 s for its agent, which is waiting for the other host and then ends with the step (`after_finalize` in `src/probe/mpi/session.cpp`). It is the cost of [slow-world-callback-reads-incomplete](slow-world-callback-reads-incomplete.md).

**Fix.** An agent that waits for other ranks tells those of its own that have finalized. `MPI_Finalize` still returns after 10 s. The rank then waits at the very end of `exit()`, for as long as that word keeps coming.
It does so only with status 0, when the job lasts until the others have ended anyway.

**Cost.** A callback that waits for another rank's process to end is held up. So the wait has a limit, of ten minutes.

**Test.** `test_a_healthy_job_with_a_long_callback_on_one_host_reads_ended` in `tests/e2e/test_batch_ends.py`.
