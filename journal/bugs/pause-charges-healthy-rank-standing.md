# pause-charges-healthy-rank-standing

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two like ranks on two hosts. Rank 1 is 4 s late once, while its host's agent is stopped for 15 s. `top --by rank` charges rank 1 all of that, and the healthy rank 0 a standing excess of 0.12 to 0.25 s besides.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: the stopped agent has one window of totals for the whole pause, which src/query/costs/standing.cpp (`Slices::spread`) spreads evenly. The cause is taken off in its own slice only, so rank 1 seems far too quick there, and its peer slow.

**Fix.** A cause that lies in a long window of its node's totals is spread over the slices just as that window is. A first try let it move only to slices in which the node was slower than its peers. That left 50 ms, since the peers have no runs while they wait.

**Cost.** 16 bytes for each node and slice.

**Test.** `InAnOutage.ADelayGivesNoOtherRankAStandingExcess` in `tests/query/agent_faults_test.cpp`.
