# A requeued job read its first start's roll call

Fixed. Found by a model testing 4885796.

**How it showed.** Read in the code: with the preload set by hand under srun, a roll call that failed leaves its verdict, and the next start has the same job and step numbers.
`lastin mpi` makes a new folder each time, and was never affected.

**Cause.** The job's name did not tell its starts apart.

**Fix.** `SLURM_RESTART_COUNT` is a part of the name, also for the runtime's rendezvous.

**Test.** `LaunchedRank` in `tests/net/environment_test.cpp`.
