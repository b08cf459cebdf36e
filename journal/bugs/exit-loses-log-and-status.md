# A rank that called `exit()` lost its buffered files, and the job its status

Fixed. Found by a model testing 535f446.

**How it showed.** Another rank crashed 0.2 s later. The first one's log was empty, and the status was the second's.

**Cause.** A destructor waited 0.5 s for the agent, before streams were flushed, and the launcher killed the rank meanwhile.

**Fix.** It only marks the timeline and wakes the agent, which outlives it. `MPI_Abort` had the same wait, and keeps it only inside a Slurm step, where the abort kills the agents at once.

**Cost.** [exit-with-the-agents-loses-records](exit-with-the-agents-loses-records.md). Inside a Slurm step, a failure in the half second after `MPI_Abort` can still give the job its status.

**Test.** `test_an_exit_is_not_held_up_and_loses_no_generation` in `tests/e2e/test_mpi_harmless.py`.
