# job-profile-calls-a-killed-job-complete

Fixed. Found by a model reading the code of 535f446.

**How it showed.** After a hung job was killed, `profile --job` said `complete`, and gave the hang as "after the last step".

**Cause.** An agent tells of its ranks' end however they ended.

**Fix.** The job is complete only if its logs were closed in good order.

**Cost.** None.

**Test.** `HungJob` in `tests/query/unfinished_runs_test.cpp`.
