# late-marks-leave-step-to-a-small-part

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, programs of three ranks and of two mark their steps. An agent of the larger is cut off for 69 s as they begin, and `step` is then the smaller's. After a cut of 29 s it is the larger's.

**Cause.** `widest_markers` in `src/steps/step_rule.cpp` goes by when marks were told, and not by when they were made.

**Fix.** The minute in which wider marks may begin does not end at a piece of facts that was saved in an outage (`src/agent/outage_watch.h`).

**Cost.** An outage is awaited for two minutes at most, since a job can outlive a host. After a longer one the smaller part keeps `step`.

**Test.** `InAnOutage.TheLargerModelGivesTheMarkedSteps` in `tests/query/agent_faults_test.cpp`.
