# follow-of-steps-never-ends

Fixed. Found by a model testing 535f446.

**How it showed.** `list step --follow` waited for ever on a job that was killed where the reader could not see it.

**Cause.** Neither the wait for more steps nor that for the first asked whether the run had stayed silent.

**Fix.** Both ask `Reader::wait_for` about an open log, so there is one rule.

**Cost.** One more request a second while following.

**Test.** `SilentRun` in `tests/query/unfinished_runs_test.cpp`.
