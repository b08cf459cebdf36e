# late-diagnostics-take-the-usual-work

Open. Found by a model testing 0.4.0.

**How it showed.** An unmarked step works 9 ms after its sum, and each tenth ends with 4 ms of diagnostics and another sum. That step also gets the 9 ms from the next, and they are a cause that leads `top --by op`.

**Cause.** By a reading, the diagnostics' generation holds the usual work before it, and `charge_new_phase` in `src/steps/step_judge.cpp` charges all of it.

**Not tried,** for lack of time.

**Test.** `test_diagnostics_at_a_steps_end_are_not_charged_its_usual_work` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
