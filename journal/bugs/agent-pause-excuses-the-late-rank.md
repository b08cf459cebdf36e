# agent-pause-excuses-the-late-rank

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: ranks sleep while they wait, here by `MPI_Test` and a short sleep. A library that sleeps in its waits does as well. The agent alone is stopped for 3 s, and meanwhile one rank of four is blocked for 2 s. Nothing is overwritten. The cause is saved with the scope `all`, `why` says that none is to blame, and `top --by rank` does not charge the rank.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: `Ranks::halted_ns` takes any rank that slept while its agent was absent for frozen with it (src/agent/timelines/ranks.cpp:135-141), even one that woke thousands of times. So all peers count as stopped, and `job_paused_ns` (src/agent/walk/walker_work.cpp) makes the delay common. This is inferred from the code.

**Test.** `test_a_rank_that_is_late_while_its_agent_is_paused_is_still_the_cause` in `tests/e2e/known/test_outages.py`, which is expected to fail.
