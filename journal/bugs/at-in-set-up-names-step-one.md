# at-in-set-up-names-step-one

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. `why step --at TIME` with a time in the set-up, however long before the loop, answers with step 1 and status 0, and does not say that it had not begun. A time after the last step is rightly refused.
It failed in 3 of 3 runs; the control, a time inside the loop, passes.

**Cause,** as read from the code of that commit: src/query/totals/at_time.cpp:80. With nothing before the first step, `dropped` is empty, and `size() <= 1` returns its start. `B/at` shares the code.

**Fix.** A time before the first step is refused, and the message says when that began.

**Test.** `ATimeInTheSetUpIsInNoStep` in `tests/query/job_profile_test.cpp`.
