# name-means-an-older-run

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Of 16 collectors, only two hear of the second run named `night`. They are killed, and the others come back. `why --run night` gives the first run's step, with status 0.

**Cause.** `choose_run` in `src/store/reader/catalogue.cpp` ignores the listing's doubt once a name fits. It is the cost of [requeued-job-not-started](requeued-job-not-started.md).

**Fix.** While two or more collectors give no answer, they may have saved a newer run by themselves. `Reader::find_run` then gives status 3 for a bare name, and says which `NAME@ID` it knows.

**Cost.** With more than three collectors and two of them away, a run must be named by its id. With three, such a reader had status 3 anyway.
Refusing at any doubt was rejected: the manual promises `--run NAME` while one collector is down and another has restarted. A newer run can then be hidden only if that one has also come back with an old disk.

**Test.** `test_a_name_means_no_older_run_while_those_who_know_the_newest_are_away` in `tests/e2e/test_store_evidence.py`.
