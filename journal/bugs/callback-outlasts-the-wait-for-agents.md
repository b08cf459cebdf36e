# callback-outlasts-the-wait-for-agents

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One host's delete callback on the world takes 12 s. Each rank runs in a process namespace that ends with it, as a step of Slurm's does. The run reads `incomplete`.

**Cause.** A rank waits only 10 s for its agent, which is waiting for the other host and then ends with the step (`after_finalize` in `src/probe/mpi/session.cpp`). It is the cost of [slow-world-callback-reads-incomplete](slow-world-callback-reads-incomplete.md).

**Test.** `test_a_healthy_job_with_a_long_callback_on_one_host_reads_ended` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
