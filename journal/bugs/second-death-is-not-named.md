# second-death-is-not-named

Open. It is what the fix of [launchers-victims-hold-up-the-job](launchers-victims-hold-up-the-job.md) left. A model then reproduced it.

**How it showed.** In a job that survives deaths, ranks 1 and 3 are killed a second apart. Each is alone with its agent, and has a partner that waits for it. Both read `dead`, but the job is "held up by rank 1". If they die together, both are named.

**Cause,** as that page gives it: a rank that dies 0.25 to 3 s after the first is taken for the launcher's victim, unless a rank of its host outlives that time.

**Test.** `test_ranks_that_die_a_second_apart_both_hold_the_job_up` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
