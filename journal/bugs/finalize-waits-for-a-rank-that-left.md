# `MPI_Finalize` waited for ever for a rank that was allowed to leave

Fixed. Found by a model testing 535f446.

**How it showed.** Under Open MPI 4 with `orte_allowed_exit_without_sync`, one rank returned from `main`, and the others hung.

**Cause.** lastin's last collective has no time limit, since other ranks may still be at work.

**Fix.** Agents already tell each other of a rank that ends early. Each now marks that in its ranks' timelines, and they give up the meeting.

**Left.** If the agents are dead or cut off too, nobody says so. Open MPI's own last meeting hangs in such jobs as well: in 2 of 24 alone, and 2 of 24 under lastin.

**Test.** `test_finalize_does_not_wait_for_a_rank_that_was_allowed_to_leave` in `tests/e2e/test_mpi_harmless.py`. It ends the ranks before that meeting.
