# look-up-put-on-the-rank

Fixed. Found by `test_a_rank_that_loses_its_core_is_named` under AddressSanitizer, [beside stalls](../testing/mpi-tests-beside-stalls.md).

**How it showed.** Rank 0 was charged 2.1 ms off its core in a job's first sum, where its own clocks saw 0.8 ms. Rank 2 lost 4.2 ms in that step, and the first guess was that one had been charged for the other.

**Cause.** The store showed that rank 0 had lost 2.7 ms in the work before that call. A first call begins with the probe's slow look-up of its site, and one check after that covered both.
A loss may lie anywhere between two checks, so it counted a second time, inside the call. There it outweighed the look-up, and all of the call was put on the rank.
A hog within a look-up had the opposite fault, since the look-up's wall time was lastin's.

**Fix.** After a long stretch, the probe reads the CPU clock before a look-up. One that takes over 0.25 to 0.5 ms ends in a check of its own, which keeps earlier losses before it, and takes others' time out of it.

**Cost.** One more system call, for a call that was not the expected one and follows a long stretch.

**Left.** A look-up in a run of polls is marked as before. A stop within a look-up cannot be told from the probe's own sleep, and can read as lastin's.

**Test.** `ALookUpHoldsNoEarlierLossAndIsNotChargedForAHog` in `tests/timeline/lane_writer_test.cpp`.

Still open: [stop-in-a-look-up-is-put-on-lastin](stop-in-a-look-up-is-put-on-lastin.md).
