# A sleep of 5 ms was taken for a wait for another thread

**Shown by** `test_c[openmpi-threads]`, once in 520 delays. Rank 0 slept 5 ms too long. Meanwhile its second thread waited 4.1 ms for rank 1's, which had started late. The chain left rank 0's op for that thread, and charged rank 1.

**Cause.** The sleep had no sample, so nothing showed whether it was a join. The rule then is that the other thread's call was about as late as the op, to within a quarter either way.

**Fix.** A wait cannot cost more than the call was late, but for a lost core. So only an eighth may now be left unexplained. If both are late by the same, and end together, only a sample tells them apart. Either would then have cost that time.

**Test.** `SampledOp.ASleepWithNoSampleWasNotForACallThatWasLessLate`.
