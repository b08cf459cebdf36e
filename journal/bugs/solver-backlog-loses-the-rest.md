# A minute's pause under a solver lost the rest of the run

Fixed. Found by a model testing 4885796.

**How it showed.** Recording stopped for good once one host was 4,000,000 generations behind.

**Cause.** The bound on waiting rows threw an error.

**Fix.** The older half is dropped, with the late agent as the reason.

**Test.** `Recovery.RowsThatOutgrowTheirRoomAreDroppedFromTheOldest` in `tests/agent/recovery_test.cpp`.
