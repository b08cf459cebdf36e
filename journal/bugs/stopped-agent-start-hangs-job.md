# stopped-agent-start-hangs-job

Fixed. Found by a model testing 535f446.

**How it showed.** An agent that was stopped before its first fork held all ranks in `MPI_Init`. A job's collector that was stopped there cost 30 s and the run.

**Cause.** `spawn_unnoticed` waited for that process with no limit.

**Fix.** A side process starts the helper, with none of the rank's files, and waits 2 s at most for a collector. The agent no longer forks first. [The waits](../waits-of-the-application.md) has the design.

**Test.** `test_a_fault_at_any_call_of_the_start_or_the_end` in `tests/e2e/test_mpi_stages.py`.
