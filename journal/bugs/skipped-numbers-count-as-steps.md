# skipped-numbers-count-as-steps

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. `lastin_step` gets numbers that skip, such as model seconds, dates, or every tenth step. `profile --by component` and `B/components` say 179,401 steps for 300, while `top` and `runs --run PATTERN` count the true ones.
It failed in 3 of 3 runs; the control, with consecutive numbers, passes.

**Cause,** as read from the code of that commit: src/query/commands/profile/component_profile.cpp:19 takes the size of the span of numbers, which includes those that were never marked.

**Fix.** Numbers that the program did not mark are left out of the count.

**Cost.** The steps of a run with such numbers are read for it.

**Test.** `AreNoStepsOfAComponent` in `tests/query/job_profile_test.cpp`.
