# overlapping-communicators-share-the-steps

Open. Found by a model mending [communicator-made-before-free-halves-steps](communicator-made-before-free-halves-steps.md).

**How it showed.** A model replaces its communicator again and again, and makes a collective on the new one before it frees the old. Marked steps on every second one read `dropped`. Found steps leave those out, and say so.

**Cause.** Both are in use at once, so they are two barriers, which then take turns. A log of steps is cut from one.

**Tried.** Moving at each turn uses up the nine logs, as it did for [marked steps](marked-steps-end-with-their-communicator.md). One log for both needs `profile` and `compare` to read a range of steps from two barriers, which was not built.

**Test.** `test_steps_on_communicators_that_overlap_are_all_saved` in `tests/e2e/known/test_steps.py`.
