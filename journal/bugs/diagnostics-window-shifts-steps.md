# diagnostics-window-shifts-steps

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Unmarked steps 40 to 60 make a further sum between their work and the sum of every step. A delay in step 50 goes to step 49, step 41 reads twice as long, and step 60 takes no time. No step has a doubt, and `--step-at` gives the same.

**Cause.** `EarlyBegin::is_seldom` in `src/steps/early_begin.cpp` takes a call for usual once two turns in a row have made it. The work up to it then counts for the step before.

**Fix.** A call that is written before the loop's, and that the loop's first six steps lack, stays seldom however many steps in a row make it. Where the latest steps all have it, the first ones tell the usual work. Every block of steps reads the same first ones, so all agree.

**Tried first.** The first version took a walked generation's start from its row, which has none, so the first steps' work was far too long. Its test had no walked generations, and only a real run showed it.

**Cost.** A block reads six more steps if its loop has a call that is written before the one at which steps begin. A window that opens within the first six steps is still taken for the rule.

**Test.** `AveragingWindow` in `tests/agent/step_causes_test.cpp`.
