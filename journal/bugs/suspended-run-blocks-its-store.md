# A suspended run keeps others in its folder from saving

Open. Found by a model testing 1593be0.

**How it showed.** All processes of one `lastin run` got SIGSTOP, as from a batch system. A second run began after 2 s,
where half a second is promised, and saved nothing.

**Cause,** as read in the code. The second run's collectors stand by for disks that the stopped ones hold.
`Recording::begin` waits `kLocalStartLimit` for those, and does not turn to collectors inside the job.

**Test.** `test_a_run_is_saved_while_another_in_its_store_is_suspended` in `tests/e2e/known/test_c_api_and_launch.py`.
