# skipped-steps-read-as-run-again

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: each restart job marks its initial diagnostics as step 0, and then goes on from its checkpoint. `runs --run 'exp-*'` says that every step of every earlier job was run again: 412 for 22, with their time.
It failed in 3 of 3 runs; the control, without step 0, passes.

**Cause,** as read from the code of that commit: src/query/commands/experiment/experiment_runs.cpp:34-39 takes a later job's span from first to last number, including those that it skipped.

**Fix.** A later job has run again only the numbers that it marked.

**Test.** `WereNotRunAgainByARestart` in `tests/query/job_profile_test.cpp`.
