# waiting-component-doubts-its-steps

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** An unmarked ocean waits for an atmosphere that takes four steps to its one. Both make a sum in every step. All 50 of the ocean's steps are right, and each says "Its number may not be the model's: each has several turns of a loop with no collective, which may be the steps".

**Cause,** as read from the code: `holds_message_loop` in `src/steps/loop_guess.cpp` goes by the repeated ops of the critical path, also those of the other component, which has collectives between them.

**Failed attempt.** Counting the other component's collectives on the path ended the doubt only in some runs. It was undone.

**Fix.** Ops on another component's ranks are no turns of this one's loop. Those are ranks whose own barrier makes the loop's call far more or less often, or never. A grid's other rows make it as often, and still count.

**Test.** `HoldsNoLoopOfMessagesIfThatIsAnotherComponents` in `tests/agent/last_step_test.cpp`.
