# first-coupled-step-lost

Fixed.

**How it showed.** An ocean that waits for the atmosphere in every step but its first had each number one too low.

**Cause.** Its first generation was far shorter than the others, which is how a call at the top of a loop looks.

**Fix.** Generations are compared without the time that their paths spent on ranks that are no members. Counting the folded part as the members' own still gave MITgcm's ocean 19 steps for 20.

**Test.** `AFirstStepThatNeedNotWaitForTheOtherModelIsAStep` in `tests/agent/step_search_test.cpp`.
