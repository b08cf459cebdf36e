# first-call-of-a-function-is-blamed

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** A function sleeps for 30 ms and then polls for 970. `why` named the sleep's line for most of the delay.

**Cause.** Samples are weighed by function, and of that function the first past the usual length was taken.

**Fix.** A later sleep in that function is taken if it is twice as long as all up to the first. Then it cannot be usual work that was put off.

**Wrong guess.** `DelaySearch::commonest` was changed first. Its test passed and the real program did not, since sleeps never go through it.

**Test.** `OfTwoSleepsInOneFunctionAFarLongerLaterOneIsThePlace` in `tests/agent/activity_test.cpp`.
