# pause-charges-healthy-rank-standing

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: two like ranks on two hosts. Rank 1 is 4 s late once, while its host's agent is stopped for 15 s. `top --by rank` charges rank 1 all of that, and the healthy rank 0 a standing excess of 0.12 to 0.25 s besides.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: the stopped agent has one window of totals for the whole pause, which src/query/standing.cpp (`Slices::spread`) spreads evenly. The cause is taken off in its own slice only, so rank 1 seems far too quick there, and its peer slow.

**Test.** `test_another_hosts_pause_gives_a_healthy_rank_no_standing_excess` in `tests/e2e/known/test_outages.py`, which is expected to fail.
