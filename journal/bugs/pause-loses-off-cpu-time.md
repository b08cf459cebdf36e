# pause-loses-off-cpu-time

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: two like ranks sleep through all their ops, about 500 a second. One's agent is stopped for 14 s of 17. `profile --by rank` then gives both 16.9 s of work, but 16.7 s off the CPU for one and 7.2 s for the other, and `covered_ns` says that all is covered.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: work is summed by the rank, but time off the CPU by the agent, from a ring of 4,096 marks (src/agent/timelines/ranks.cpp:120-122). Marks that were overwritten count as time on the CPU (lane_history.cpp:106, totals.cpp:78).

**Test.** `test_time_off_the_cpu_during_an_agents_pause_is_counted_or_not_known` in `tests/e2e/known/test_outages.py`, which is expected to fail.
