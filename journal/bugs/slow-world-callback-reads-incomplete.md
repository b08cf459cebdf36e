# slow-world-callback-reads-incomplete

Fixed. Found by a model testing the fix of [world-callback-not-recorded](world-callback-not-recorded.md), whose cost it was.

**How it showed.** Under Open MPI 4, a healthy run reads `incomplete` if one host's delete callback on the world takes 7 s longer than another's. With 1 s it reads `ended`.

**Cause.** The recording then ends after the library's `MPI_Finalize`, where ranks can no longer meet. An agent whose ranks have ended waits 6 s for the others.

**Fix.** Such a rank says in its timeline that it is still in callbacks. Its agent tells all others twice a second, and their 6 s begin anew.
So the limit still ends a run whose agent is lost.

**Rejected.** No limit at all in such jobs: with one agent lost, the others would keep their logs open for two minutes after the job.

**Cost.** A rank still waits only 10 s for its agent. If a batch system then ends that host's agent, the run reads `incomplete`.

**Test.** `test_a_run_with_a_slow_callback_on_one_host_reads_ended` in `tests/e2e/test_mpi_slow_end.py`.

That cost has gone since: [callback-outlasts-the-wait-for-agents](callback-outlasts-the-wait-for-agents.md).
