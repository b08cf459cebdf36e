# A requeued job never started its model

Fixed. Found by a model testing 4885796 under Slurm.

**How it showed.** With the manual's own `--run "ocean-$SLURM_JOB_ID"`, a job that Slurm had requeued exited with 2.

**Cause.** A requeued job keeps its id, and a taken name was refused.

**Fix.** Nothing checks names any more. Runs were always keyed by a random id, and two could already share a name if the collectors were down at the start.
The name alone now means the newest. Only `delete` still asks which one, since it cannot be undone.

**Test.** `test_runs_of_one_name_are_all_kept_and_the_name_means_the_newest` in `tests/e2e/test_launch.py`.

**Cost.** While too few collectors answer to be sure of the list of runs, a name means the newest that they know.

Still open: [name-means-an-older-run](name-means-an-older-run.md).
