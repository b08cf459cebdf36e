# experiment-ignores-undelivered-steps

Fixed. Found by a model testing 535f446.

**How it showed.** With an earlier job awaiting `recover`, `why step 1100` gave the next job's step 208 with no doubt, or with marks said that no job ran it.

**Cause.** Each job's saved range was taken for all its steps.

**Fix.** After a job whose logs are not closed, counted steps have a `number_doubt`. A marked step that such a job may yet get is pending.

**Cost.** Two more listings for each job. A chain with a killed job has the doubt for good.

**Test.** `ChainOfJobs` in `tests/query/unfinished_runs_test.cpp`.

**Wrong guesses.** Status 3 was the first idea, but a killed job never closes, and its chain could then not be read at all.
