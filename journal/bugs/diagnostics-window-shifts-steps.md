# diagnostics-window-shifts-steps

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Unmarked steps 40 to 60 make a further sum between their work and the sum of every step. A delay in step 50 goes to step 49, step 41 reads twice as long, and step 60 takes no time. No step has a doubt, and `--step-at` gives the same.

**Cause.** `EarlyBegin::is_seldom` in `src/steps/early_begin.cpp` takes a call for usual once two turns in a row have made it. The work up to it then counts for the step before.

**Tried, and undone.** A call that is written before the loop's, and that the first six steps lack, stayed seldom however many steps in a row made it, and those first steps told the usual work. That mended this case, but moved the borders of steps that had been right ([regress-later-sum-makes-step-borders-flip](regress-later-sum-makes-step-borders-flip.md)). A fix must decide once for a whole window where its steps begin.
Its first version also took a walked generation's start from its row, which has none. Its test had no walked generations, so only a real run showed that.

**Test.** `test_a_delay_in_an_averaging_window_is_in_its_own_step` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
