# early-output-counts-for-the-step-before

Open. It is what [output-moves-work-to-step-before](output-moves-work-to-step-before.md) left.

**How it showed.** An unmarked step works for 2 ms, writes output with a collective, works for 8 ms and makes its sum. The step before reads as slow.

**Cause.** Output is moved into a step only if half of the step's work comes before it (`src/steps/early_begin.cpp`). With less, the calls and their times are those of a loop that has its sum in mid-step, and writes at its end.

**Test.** `test_output_early_in_an_unmarked_step_is_that_steps` in `tests/e2e/known/test_steps.py`, which is expected to fail.
