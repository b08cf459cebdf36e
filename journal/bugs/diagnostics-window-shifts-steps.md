# diagnostics-window-shifts-steps

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Unmarked steps 40 to 60 make a further sum between their work and the sum of every step. A delay in step 50 goes to step 49, step 41 reads twice as long, and step 60 takes no time. No step has a doubt, and `--step-at` gives the same.

**Cause.** `EarlyBegin::is_seldom` in `src/steps/early_begin.cpp` takes a call for usual once two turns in a row have made it. The work up to it then counts for the step before.

**Test.** `test_a_delay_in_an_averaging_window_is_in_its_own_step` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
