# brief-stop-is-most-of-the-delay

Fixed. Found by a model that ran OpenFOAM.

**How it showed.** In one step a rank was stopped for 300 ms, and lost its core many times for longer in all. `why` said that it was stopped for most of the sum.

**Cause.** A rank's pauses are one cause, which takes the state of the longest.

**Fix.** Stops are a cause apart from other pauses.

**Test.** `KeepsAStopApartFromLostCores` in `tests/blame/cause_sum_test.cpp`.
