# shown-step-turns-dropped

Fixed.

**How it showed.** A marked step with no collective was shown as saved by `--follow`, and read `dropped` once an agent had been killed. It happened in three runs of three.

**Cause.** Such a step ends with its generation, but stayed open until the next one came. If that was dropped, so was the step.

**Fix.** A step that has all its generations ends before a drop is taken in.

**Test.** `AMarkedStepThatWasShownStaysSavedIfTheNextIsDropped` in `tests/agent/steps_test.cpp`.
