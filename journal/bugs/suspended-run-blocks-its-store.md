# A suspended run keeps others in its folder from saving

Fixed. Found by a model testing 1593be0.

**How it showed.** All processes of one `lastin run` got SIGSTOP, as from a batch system. A second run began after 2 s,
where half a second is promised, and saved nothing.

**Cause.** The second run's collectors stood by for disks that the stopped ones held.

**Fix.** If two of the folder's collectors take a connection but send no greeting in 250 ms, the run has collectors inside its job.
If they are suspended later, that is an outage like any other: the run buffers, and leaves a file for `recover`.

**Test.** `test_a_run_is_saved_while_another_in_its_store_is_suspended` in `tests/e2e/test_killed_jobs.py`.

**Cost.** Three connections at the start of a run that shares its folder. Collectors that are starved at their own start may pass for suspended.
