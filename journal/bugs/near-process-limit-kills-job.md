# near-process-limit-kills-job

Open. Found by a model testing 535f446.

**How it shows.** A job that comes within a few dozen of a large `ulimit -u` cannot start its last processes or threads.

**Cause.** lastin's own count towards that limit, and start first. [Under a small limit](process-limit-kills-job.md) it stays out, but what a job will need is not known ahead.

**Mended in part.** `lastin mpi` raises the soft limit by its own share, as far as the hard one allows: `test_another_user_can_start_all_the_threads_that_a_soft_limit_allows` in `tests/e2e/test_prefix.py`. Other hosts get that only from a launcher that passes limits on, as `srun` does.

**Why a hard limit is not fixed.** Fewer helpers would only move the edge. lastin would have to learn of the job's refused `fork` or `clone`, end its own processes, and have the call made again.
Even that leaves one task, `lastin mpi` itself, which must live to give the job's status, and the test's job needs the last one. A user namespace does not help, since its tasks count for its owner too.
So lastin must become the command, which [loses more than it mends](slow-sweep-signals-twice.md), or record nothing under a hard limit, which nearly every user has.

**Test.** `test_another_user_can_start_all_the_processes_that_a_large_limit_allows` in `tests/e2e/known/test_start.py`.
