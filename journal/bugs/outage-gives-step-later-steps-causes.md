# outage-gives-step-later-steps-causes

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: marked steps with no collective, at 20,000 calls a second. One agent is stopped for 4 s at a time. Steps of 10 ms are then saved with chains that cover seconds of later steps, and `top --by rank` charges minutes in a run of 30 s. One pause of 7 s in a run of 10 s charged each rank over 3 minutes, in 2 of 3 runs.
In a run with random cuts and a kill, steps that do have collectives had lost their communicator and fared alike, and named ranks that were on time.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: the entries around the mark are overwritten. `LaneHistory::work_at` (src/agent/timelines/lane_history.cpp:232) then gives the oldest op that is left, unless the oldest entry happens to begin a call. src/agent/walk/walker.cpp:206-211 starts the walk there, seconds after the mark, and that whole path goes into the totals for each step.

**Fix.** `work_at` checks that the entry before the time is still there. If not, it gives the kept stretch around that time, or nothing.

**Cost.** None.

**Test.** `InAnOutage.AStepWhoseEntriesAreOverwrittenGetsNoLaterStepsPath` in `tests/query/agent_faults_test.cpp`.
