# two-periods-hide-a-delay

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Sea ice runs in each second step and radiation in each third, so steps take 7, 22, 15, 22, 7 and 30 ms. A step of 7 ms in which a rank loses 10 more reads as usual, with no cause.

**Cause.** `kinds_in_cycle` in `src/steps/usual_step.cpp` knows only two clear lengths, and otherwise holds all steps against one median. A step that is not over it loses its known causes.

**Test.** `test_a_short_step_among_work_of_two_periods_has_its_cause` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
