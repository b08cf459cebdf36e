# A run reads `ended` though one host's barriers never reached the store

Fixed. Found by a model testing b8ab7e0.

**How it showed.** One host of two could not reach the standing collectors, and `--leftover-dir` was local to each. `runs` said `ended`, and
`why` that the run has no such barrier, while its generations waited in a file.

**Cause.** The launcher's note named only the logs in the files that it could see.

**Fix.** With `--hosts`, each host's report lists its undelivered logs. Under `srun` and `mpirun` there is one launcher, so the nodes carry them: up the tree with the last census,
and down with the word to stop, until a node that the collectors have answered announces them. If node 0 cannot, it also leaves them in the launcher's folder, unless that may lie in the store.

**What would not do.** Having each writer name its logs in the launcher's folder passes the first test. But with standing collectors that folder is inside `--leftover-dir`, and so just as local.

**Tests.** The two on barriers that are cut off, in `tests/e2e/test_store_evidence.py`.

**Cost.** With `--hosts` and standing collectors, each launcher waits for host 0's, for 5 s at most. The nodes carry only some dozens of barriers, and none in a run that fails.
Such a run does not read `ended`, but lists the other barriers only after `recover`.
