# launchers-victims-hold-up-the-job

Fixed, and never released. Found by a model that ran the schedule `mpi_hosts`, just after hangs began to be watched for beyond a rank's death.

**How it showed.** Rank 5 of a job on three hosts was killed. The run's reason ended "stood still for 1.8 s, held up by ranks 0-1,5". Of five more such jobs, each named the ranks on `mpirun`'s host.

**Cause.** Open MPI ends a job host by host, about a second apart. A look in between found the first host's ranks dead and the rest waiting, and a dead rank waited for nobody.

**Fix.** A rank that dies 0.25 to 3 s after the first, counts as waiting for the dead, wherever it was. Such waits alone make no hang.
The first fix let it keep its call's waits, and only if it had been in one for 0.25 s. A model that tested it found that victims which polled or worked were still named.
Another found that victims made a cycle among themselves if the first death was unreported, and that a second crash went unnamed. So they wait only for those that died by themselves, and are no victims if a rank of their host outlives the 3 s.
Putting the look off at each further death was considered, but other hosts would still have reported their ranks as waiting for the first host's.

**Left.** In a job that survives deaths, a host's last rank that is killed in that window is not named as a holder.

**Test.** `no_healthy_rank_is_accused` in `mpi_hosts`, which failed without the fix. So did `Hang.BehindADeadRankNamesNoneOfTheLaunchersVictims`.
