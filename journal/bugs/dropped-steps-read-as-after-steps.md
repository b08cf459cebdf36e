# dropped-steps-read-as-after-steps

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a run's last steps are dropped, here since one agent is cut off for the second half. Collectors that are away past the buffer do the same. `list step` knows that these steps happened, but `profile --job` gives their time, nearly half of the job, as "after the last step", with `complete` true. The program does nothing there.
It showed in 3 of 3 runs. The control has no cut.

**Cause,** as read from the code of that commit: src/query/job_profile.cpp:122 takes the steps' period from `period_of`, which ends at the last saved step (src/query/windows.cpp:84), and line 136 calls the rest known. By the code, dropped first steps count as set-up likewise.

**Test.** `test_the_time_of_dropped_last_steps_is_not_after_the_steps` in `tests/e2e/known/test_outages.py`, which is expected to fail.
