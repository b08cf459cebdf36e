# launchers-victims-hold-up-the-job

Fixed, and never released. Found by a model that ran the schedule `mpi_hosts`, just after hangs began to be watched for beyond a rank's death.

**How it showed.** Rank 5 of a job on three hosts was killed. The run's reason ended "stood still for 1.8 s, held up by ranks 0-1,5". Of five more such jobs, each named the ranks on `mpirun`'s host.

**Cause.** Open MPI ends a job host by host, about a second apart. A look in between found the first host's ranks dead and the rest waiting, and a dead rank waited for nobody.

**Fix.** A rank that dies 0.25 to 3 s after the first, and has been in one call for 0.25 s, keeps that call's waits. The same five jobs then named only the killed rank.
Putting the look off at each further death was considered, but other hosts would still have reported their ranks as waiting for the first host's.

**Left.** In a job that survives deaths, a second rank that is killed in that window amid a long wait keeps a wait that may since have been met. It then need not be named as a holder.

**Test.** `no_healthy_rank_is_accused` in `mpi_hosts`, which failed without the fix. The simulator has no ranks that die one by one.
