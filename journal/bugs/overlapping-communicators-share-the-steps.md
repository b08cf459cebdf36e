# overlapping-communicators-share-the-steps

Fixed.

**How it showed.** A model replaces its communicator again and again, and makes a collective on the new one before it frees the old. Marked steps on every second one read `dropped`.

**Cause.** Both are in use at once, so they are two barriers, which then take turns. A log of steps was cut from one, and moving at each turn used up the nine logs.

**Fix.** Each marked step names its own barrier: [steps-from-facts](../steps-from-facts.md). Guessed steps still leave out the turns on the other barrier, and say so.

**Test.** `overlapping marked` in `tests/e2e/test_mpi_step_communicators.py`, and `MoveBetweenAnyNumberOfCommunicatorsAndBack` in `tests/agent/marked_steps_test.cpp`.
