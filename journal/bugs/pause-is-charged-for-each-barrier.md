# pause-is-charged-for-each-barrier

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, a node with two workers is paused for 1 s, during the ops of two barriers. `top` charges it 2 s.

**Cause.** Probably, only causes in one run of one op count as one delay.

**Fix.** Charges on one node at one time are one, whichever ops they were in. See [lost-time-once.md](../lost-time-once.md).

**Test.** `GeneratedCharges.PausesAndCutsUnderAnyBarriers` in `tests/query/charges_test.cpp`.
