# An MPI run that had lost every generation read `ended`

Fixed. Found by a model testing 535f446.

**How it showed.** Under `ulimit -n 40` the agent died at its start. The run had no records, and read `ended`.

**Cause.** Only the launcher's note reached the store, and the launcher did not know that the run was of MPI ranks, which always have records.

**Fix.** Rank 0 leaves a mark beside the file by which it makes its run known, and the run reads `incomplete`.

**Test.** `PublishedRuns.SayWhetherTheirNodesAreMpiRanks`.

**Cost.** None.

**On the way.** At first the file's name said so. A run with its own collectors was then made known under two names, and a job that failed after its last step read `ended`.
