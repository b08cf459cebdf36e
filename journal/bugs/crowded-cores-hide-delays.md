# crowded-cores-hide-delays

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** Another program has each rank's core for about half of the time. None of eight delays of 20 ms, in an op of 50 ms, is a cause.

**Cause.** Probably the op's baseline learns lengths that include the waits for a core, so that its limit grows. That was not tested.

**Test.** `test_a_delay_is_a_cause_where_ranks_often_lose_their_cores` in `tests/e2e/known/test_ops.py`, which is expected to fail.
