# A job's folder that cannot be read is passed over in silence

Fixed. Found by a model testing 1593be0.

**How it showed.** `verify` exited with 0, and `why` answered about an older run.

**Cause.** Errors in listing a folder or reading a file were taken for absence, and a job's problem was dropped from
the list of runs.

**Fix.** Only ENOENT and ENOTDIR mean absence. Any other error puts the list of runs in doubt, and names the file.

**Test.** `JobDamage.AFolderThatCannotBeReadPutsTheListOfRunsInDoubt` in `tests/store/job_damage_test.cpp`.

**Cost.** Who cannot read one job of a store must name their run with `--run`.
