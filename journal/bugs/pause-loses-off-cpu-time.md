# pause-loses-off-cpu-time

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two like ranks sleep through all their ops, about 500 a second. One's agent is stopped for 14 s of 17. `profile --by rank` then gives both 16.9 s of work, but 16.7 s off the CPU for one and 7.2 s for the other, and `covered_ns` says that all is covered.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: work is summed by the rank, but time off the CPU by the agent, from a ring of 4,096 marks (src/agent/timelines/ranks.cpp:120-122). Marks that were overwritten count as time on the CPU (lane_history.cpp:106, totals.cpp:78).

**Fix.** The rank sums it too, by op, as each long stretch ends. The agent's sums, and the code that saved them for a successor, are gone.

**Cost.** A look at the thread's latest marks after each stretch of over a quarter of a millisecond, and 128 KiB of address space.

**Test.** `InAnOutage.TimeOffTheCpuIsCounted` in `tests/query/agent_faults_test.cpp`.
