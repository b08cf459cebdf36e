# name-means-an-older-run

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Of 16 collectors, only two hear of the second run named `night`. They are killed, and the others come back. `why --run night` gives the first run's step, with status 0.

**Cause.** `choose_run` in `src/store/reader/catalogue.cpp` ignores the listing's doubt once a name fits. It is the cost of [requeued-job-not-started](requeued-job-not-started.md).

**Test.** `test_a_name_means_no_older_run_while_those_who_know_the_newest_are_away` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
