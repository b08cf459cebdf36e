# A job that fitted `ulimit -u` alone died under lastin

Fixed. Found by a model testing 1593be0.

**How it showed.** With limits of 16 to 28, ranks could not start their threads.

**Cause.** lastin's own processes start first, and count towards the same limit.

**Fix.** If there is room for fewer than 64 and 4 a core, by that limit or by any cgroup's `pids.max`, `lastin mpi` says so and becomes the user's launcher.

**Test.** `test_another_user_with_few_processes_to_spare_runs_the_job` in `tests/e2e/test_prefix.py`, and `TasksLeft` in `tests/launch/`, on made-up cgroup files.

**Cost.** Such a job is not recorded, even if both would have fitted. **Left.** What a job needs cannot be known ahead,
so one that comes within a few dozen of a higher limit can still fail.
