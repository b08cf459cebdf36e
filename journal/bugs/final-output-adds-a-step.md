# final-output-adds-a-step

Fixed where the calls can tell. Found by a model running ROMS, which read 301 steps for 300. See also [step-counts-of-real-programs](step-counts-of-real-programs.md).

**How it showed.** A loop makes the call at its top once more, and leaves. If the output after it took as long as a step, there was a step too many, and no doubt was stated.
If that call was the loop's only collective, there was one too many even with no output.

**Cause.** `StepBuilder::finish` took what follows the last turn for its work, if the length was within a quarter of the usual. That is right for a loop that leaves at its bottom.
It did not even ask if the last step had no call of the loop's.

**Fix.** `UsualWork` looks for the ops of the latest steps in that generation's chain. With them it is a step, however long the output behind it; without them it is none.
Where a step has no calls inside its work, the length still decides, and a step that is kept says that it may be none.

**What lost.** A model testing the fix found a last step lost that called the same code from another line. A path of about as many links now leaves it open.
A last step that leaves out all its messages still looks like output, and is none.

**Tests.** `tests/agent/last_step_test.cpp`, and `test_a_final_output_as_long_as_a_step_is_no_step` in `tests/e2e/test_mpi_step_shapes.py`.

**What the calls cannot tell.** `check; if done, leave; work; sum` with a step's length of output behind it makes the same calls at the same times as `check; work; if last, leave; sum` with one more step and no output.
No rule gets both right. Dropping the turn would mend the first, and lose the second's last step with no record left to carry a doubt.
See `test_a_final_output_that_nothing_tells_from_a_step_is_in_doubt` in `tests/e2e/test_mpi_step_shapes.py`.
