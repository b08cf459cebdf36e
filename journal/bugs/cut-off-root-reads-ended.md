# A run reads `ended` though one host's barriers never reached the store

Fixed here for `--hosts`, and [later](undelivered-run-reads-ended.md) under `srun` and `mpirun`. Found by a model testing b8ab7e0.

**How it showed.** One host of two could not reach the standing collectors, and `--leftover-dir` was local to each. `runs` said `ended`, and
`why` that the run has no such barrier, while its generations waited in a file.

**Cause.** Host 0's note named only the logs in the files that host 0 could see.

**Fix.** Each host's report lists its undelivered logs. If host 0 is the one that is cut off, it passes them all down, and the others leave the note.

**Test.** `test_the_barriers_of_a_host_that_is_cut_off_from_the_collectors_are_pending` in `tests/e2e/test_store_evidence.py`.

**Cost.** With standing collectors, each launcher waits for host 0's, for 5 s at most. Hosts that end further apart, a failed run, and jobs
of `srun` or `mpirun` still name only the files that the launcher sees.
`tests/e2e/known/test_store.py` shows that. Writers could name their logs in the job's shared folder, but that may be the very file system that hangs.
