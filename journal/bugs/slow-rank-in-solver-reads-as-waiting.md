# slow-rank-in-solver-reads-as-waiting

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: after 300 of 500 steps, rank 2 becomes half as slow again in all its work, as on a throttled core. Most of that is in a solver's ops of 0.1 ms.
`top --by rank` says that it cost "up to" 103 ms, as "a pause", and that its excess "was mostly hidden". Mending it gains 1,080 ms. `profile` and `compare` call 1,000 ms of its work "waits of unknown cause".
It showed in 3 of 3 runs. A rank that is slow from the start is charged in full. The control has ops of 1 ms.

**Cause,** as read from the code of that commit: each iteration is now unusual, and in each an op is late "once, by under 100 us", which is taken for an interrupt (src/agent/walk/path.cpp:173), 20,000 times in a row on one rank. That time leaves the op's path, so no standing excess is charged.

**Test.** `test_a_rank_that_slows_down_in_short_ops_is_charged_its_cost` in `tests/e2e/known/test_ops.py`, which is expected to fail.
