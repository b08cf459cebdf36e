# peers-mix-gives-wrong-stack

Fixed. Found by a model testing the fix of [radiation-step-gives-wrong-stack](radiation-step-gives-wrong-stack.md), which had caused it.

**How it showed.** Balanced ranks ran different routines in one op, and one was late at its end. The stack was its usual routine in 10 of 10 steps.

**Cause.** A call's usual time was the mean over unlike runs.

**Fix.** Runs that are on time are no longer sampled, and a call counts as grown only beyond every usual run (f59f4d7).

**Test.** None in the repository. The tester's program was right in 20 of 20 steps.
