# agent-pause-excuses-the-late-rank

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: ranks sleep while they wait, here by `MPI_Test` and a short sleep. A library that sleeps in its waits does as well. The agent alone is stopped for 3 s, and meanwhile one rank of four is blocked for 2 s. Nothing is overwritten. The cause is saved with the scope `all`, `why` says that none is to blame, and `top --by rank` does not charge the rank.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: `Ranks::halted_ns` takes any rank that slept while its agent was absent for frozen with it (src/agent/timelines/ranks.cpp:135-141), even one that woke thousands of times. So all peers count as stopped, and `job_paused_ns` (src/agent/walk/walker_work.cpp) makes the delay common. This is inferred from the code.

**Fix.** A rank counts as frozen with its agent only if it was asleep at one go for three quarters of the agent's absence.

**Cost.** None. Ranks that all sleep at one go through nearly all of an agent's pause still cannot be told from frozen ones.

**Test.** `InAnOutage.RanksThatSleptMeanwhileWereNotStoppedWithTheirAgent` in `tests/query/agent_faults_test.cpp`.
