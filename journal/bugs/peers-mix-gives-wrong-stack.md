# peers-mix-gives-wrong-stack

Fixed. Found by a model testing the fix of [radiation-step-gives-wrong-stack](radiation-step-gives-wrong-stack.md), which had caused it.

**How it showed.** Balanced ranks ran different routines in one op, and one was late at its end. The stack was its usual routine in 10 of 10 steps.

**Cause.** A call's usual time was the mean over unlike runs.

**Fix.** A run is held against its own rank's others first, and against none that it does not resemble outside its delay.

**Test.** `UsualRunsOfOtherRoutinesAreNoEvidence` in `tests/agent/delay_place_test.cpp`, and the case `unlike_ranks` in `tests/e2e/test_mpi_grown_calls.py`.
