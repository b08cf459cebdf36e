# final-output-adds-a-step

Open. Found by a model running ROMS, which read 301 steps for 300. See also [step-counts-of-real-programs](step-counts-of-real-programs.md).

**How it showed.** A loop makes the call at its top once more, and leaves. If the output after it takes as long as a step, there is a step too many, and no doubt is stated.
With no output, or one of three steps' length, the test's program has the right count.

**Cause.** `StepBuilder::finish` takes what follows the last turn for its work, if the length is within a quarter of the usual. That is right for a loop that leaves at its bottom.

**Test.** `test_a_final_output_as_long_as_a_step_is_no_step` in `tests/e2e/known/test_steps.py`.

**Also.** If the call at the top is the loop's only collective, its last turn counts as a step even with no output. `lacks_its_work` needs a call to be missing.
