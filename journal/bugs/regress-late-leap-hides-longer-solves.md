# regress-late-leap-hides-longer-solves

Fixed before any release. Found by a model testing the fix for [skipped-number-hides-longer-solves](skipped-number-hides-longer-solves.md), and fixed by another.

**How it showed.** In 300 marked steps, a solver takes more turns from step 71, and the numbers leap by 1,500 at step 290. `top --by op` charged it 0.3 s of 1.6. Before that fix it charged 1.4 s.
A far longer leap hid the solver in both builds.

**Cause.** The first fix took the numbers to rise evenly, and made the early steps 32 mean strides long. Where they are dense, that held most of the slow steps too.
And the run was cut into parts by number, so that after a long leap one part had all steps.

**Fix.** `src/query/costs/more_runs.cpp` counts saved steps in both places. A run that skips no number is cut as before.

**Test.** `OfASolverIsChargedWhereverTheMarksLeap` in `tests/query/drift_test.cpp`. Three of its four cases fail without the fix.
