# healthy-sub-cycle-is-always-slow

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a sub-cycle of work and a halo routine that loops over four sides with one `MPI_Sendrecv`. All steps and ranks are alike.
`top --by op` calls it "always slow", at a cost of 72% of the run, and names the halo's line. The advice to give unlike work two names cannot be followed without changing the program.
It showed in 3 of 3 runs. The control calls the first side from a line of its own.

**Cause,** as read from the code of that commit: the gaps between sides and the real work lie between the same two stacks, so they are one op whose typical run is the gap (src/agent/timelines/op_kinds.cpp, `OpKinds::kind`). `generations_causes` in src/query/commands/top/top_costs.cpp then charges it.

**Fix.** If an op's long runs recur among its short ones within each generation, and have from the start, what all ranks need for them is typical (`src/agent/walk/run_pattern.cpp`).

**Tried, and left.** A second mode in the baseline was dropped, since it would also absorb the work of every fourth step. A period from the count of runs read was too rough, and failed 3 of 20 generated models. After a delay, one healthy long run can still be added to the late rank's.

**Mended.** The first fix hid a delay of all that was as long as the regular runs, so a run out of turn in a slow generation is not regular.

**Cost.** Up to 4,096 entries are read for a long run of an op whose mean is twice its median.

**Test.** `OfASubCycleAndTheGapsOfItsHalosHaveOnlyTheirDelays` and `DoNotIncludeWorkThatOnlySomeStepsHave` in `tests/agent/healthy_ops_test.cpp`.
