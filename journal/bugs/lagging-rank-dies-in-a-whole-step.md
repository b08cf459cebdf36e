# lagging-rank-dies-in-a-whole-step

Fixed. Found by a model reading the code.

**How it showed.** In marked steps with no collective, a rank had sent its messages and was then late. The others ended the step. It made one more call and was killed, and the step read as whole and usual.

**Cause.** A dead rank held back only the steps that ended after its last call, since it may have ceased to mark long before.

**Fix.** If it has not run the op again in which its last mark lies, it is still in that step, and holds that back whenever the others ended it.

**Left.** Where a step runs that op several times, its last call still decides.

**Test.** `EndBeforeOneThatALaggingRankDiedIn` in `tests/agent/marked_steps_test.cpp`.
