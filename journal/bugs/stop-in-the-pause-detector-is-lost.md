# A stop that struck while the probe looked into another loss read `unknown`

**Shown by** `test_a_rank_that_loses_its_core_is_named` under AddressSanitizer, with 2 misses in 72. In loops of that job, 3 of about 10,700 trials had the same form, and one of 3,000 before this round's changes to the walks.
A rank's own call took 3 to 5 ms, and its timeline held a loss of only 0.1 to 0.4 ms, just after it.

**Cause.** Having found a loss, the detector makes up to three more system calls, and then reads the time at which the stretch ends. A stop in those calls so lay inside the stretch, but after the CPU clock had been read.
The next check found it, and cut it down to the time since the last stretch that seemed as usual.

**Fix.** If those calls took long, the detector looks again. Of 8,400 trials, none then had that form. One stall of the machine read `unknown`, as had the second of the two misses. That is not traced.

**Test.** `LaneWriterTest.AStopWhileAnotherLossIsLookedIntoLiesInTheSameStretch`.
