# A job that was suspended in `MPI_Finalize` killed its agent

Fixed. Found by a model testing this round's fixes. 1593be0 has the same code.

**How it showed.** After a stop of 11 s, a rank took its healthy agent for hung, and the last generations were lost.

**Cause.** The rank's 10 s ran on while it was stopped. So did the roll call's, and the agent's own 6 s.

**Fix.** In each, a stop counts for a second at most.

**Test.** `test_a_job_that_is_suspended_in_finalize_keeps_its_agent` in `tests/e2e/test_mpi_start_and_end.py`, for the rank's wait.

**Left by that fix.** The shipper's 2 s at a run's end ran on too, so 2 of 5 such jobs left a file for `lastin recover`. If it wakes over a second past them, they now begin anew:
`test_a_run_that_is_suspended_at_its_end_still_delivers` in `tests/e2e/test_killed_jobs.py`.
