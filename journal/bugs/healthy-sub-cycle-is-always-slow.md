# healthy-sub-cycle-is-always-slow

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a sub-cycle of work and a halo routine that loops over four sides with one `MPI_Sendrecv`. All steps and ranks are alike.
`top --by op` calls it "always slow", at a cost of 72% of the run, and names the halo's line. The advice to give unlike work two names cannot be followed without changing the program.
It showed in 3 of 3 runs. The control calls the first side from a line of its own.

**Cause,** as read from the code of that commit: the gaps between sides and the real work lie between the same two stacks, so they are one op whose typical run is the gap (src/agent/timelines/op_kinds.cpp, `OpKinds::kind`). `generations_causes` in src/query/top_costs.cpp then charges it.

**Test.** `test_a_sub_cycle_that_is_always_alike_has_no_excess` in `tests/e2e/known/test_ops.py`, which is expected to fail.
