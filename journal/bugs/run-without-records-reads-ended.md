# An MPI run that had lost every generation read `ended`

Fixed. Found by a model testing 535f446.

**How it showed.** Under `ulimit -n 40` the agent died at its start. The run had no records, and read `ended`.

**Cause.** Only the launcher's note reached the store, and the launcher did not know that the run was of MPI ranks, which always have records.

**Fix.** The file by which rank 0 makes its run known says so, and the run reads `incomplete`.

**Test.** `PublishedRuns.SayWhetherTheirNodesAreMpiRanks`.

**Cost.** None.
