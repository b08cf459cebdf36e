# waiting-component-doubts-its-steps

Open. Found by a model testing the fixes after 535f446.

**How it showed.** An unmarked ocean waits for an atmosphere that takes four steps to its one. Both make a sum in every step. All 50 of the ocean's steps are right, and each says "Its number may not be the model's: each has several turns of a loop with no collective, which may be the steps".

**Cause,** as read from the code: `holds_message_loop` in `src/steps/loop_guess.cpp` goes by the repeated ops of the critical path, also those of the other component, which has collectives between them.

**Failed attempt.** Counting the other component's collectives on the path ended the doubt only in some runs. It was undone.

**Test.** `test_another_components_steps_are_no_loop_inside_a_step` in `tests/e2e/known/test_readers.py`, which is expected to fail.
