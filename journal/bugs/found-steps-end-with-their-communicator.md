# found-steps-end-with-their-communicator

Fixed. Found by a model testing f195e2d.

**How it showed.** An unmarked model replaced its communicator in step 80. Steps 80 to 200 were numbered from 1, and the first 79 were in no log. Had the loop been taken before, the later ones would have been lost.

**Cause.** A loop was tied to one barrier.

**Fix.** A barrier that first makes the loop's call after the loop's own has had its last generation inherits the loop. The same builder goes on counting, into a new log, and `why` and `list` follow.
The search starts from the earliest such barrier. Past `step9`, steps read `dropped`.

**Test.** `replaced` in `tests/e2e/test_mpi_step_communicators.py`, and `tests/agent/step_moves_test.cpp`.

**Cost.** The later steps appear a minute late, since the old barrier may only be pausing.
