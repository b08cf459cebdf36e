# replayed-generations-are-ties

Fixed. Found by the schedule `mpi_hosts`.

**How it showed.** Around a killed agent, error bounds rose from 8 us to 3.9 ms, and gaps of 1.8 ms were called ties.

**Cause.** A successor knew nothing of its clock's rate, so it placed what it replayed by its first fix, aged at the worst rate allowed.

**Fix.** The keeper holds the bracket on the run's clock.

**Test.** `Recovery.ASuccessorPlacesWhatItReplaysByItsPredecessorsFixes`: 4.7 ms without the fix, and under 0.1 ms with it.
