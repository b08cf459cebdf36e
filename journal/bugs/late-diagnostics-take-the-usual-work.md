# late-diagnostics-take-the-usual-work

Fixed. Found by a model testing 0.4.0.

**How it showed.** An unmarked step works 9 ms after its sum, and each tenth ends with 4 ms of diagnostics and another sum. That step also gets the 9 ms from the next, and they are a cause that leads `top --by op`.

**Cause.** By a reading, the diagnostics' generation holds the usual work before it, and `charge_new_phase` in `src/steps/step_judge.cpp` charges all of it.

**Fix.** A new phase at a step's end is not charged the ops that the usual path has.

**Left.** That work still counts for the length of this step, and the next one reads as much shorter.

**Test.** `DiagnosticsAtAStepsEndAreNotChargedItsUsualWork` in `tests/agent/uneven_work_test.cpp`.
