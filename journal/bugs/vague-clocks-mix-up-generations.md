# vague-clocks-mix-up-generations

Fixed. Found by a model that widened `tests/agent/never_ordinary_test.cpp` to two and three ranks.

**How it showed.** After a cut of 20 to 50 s, with a delay in most steps, some delays had no cause, or another rank's, or read as those of all ranks.

**Cause.** Such a cut leaves a host's clock unsure by a millisecond or two, which is as long as these generations.

- A peer's delay in the next generation voted as a like run.
- Where a peer's entries were overwritten, a rank that only began to work as the wait began fitted it as well as the one that ended it.
- The recorder knew only the error of the hosts that may have been last, though a walk visits the others too.

**Fix.** A run outside the generation has no vote beside a nearer one. A stretch that outlasts a wait fits it less well. Among few hosts the vaguest clock counts.
A cause that such a clock can have made up is left out, and the record then reads `unexamined`.

**Tests.** `NeverOrdinary`, with `overload_of_few_and_cut` and the seeds that it lists.

**Not tried.** The job's own collectives go on during a cut of the agents, and could bracket the clocks to microseconds afterwards. But times are put on the run's clock when they are read.
