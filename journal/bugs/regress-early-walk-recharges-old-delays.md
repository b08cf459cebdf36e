# regress-early-walk-recharges-old-delays

Fixed. Found by a model that ran `Recovery.RandomJobsLiveThroughRandomKills` with 600 seeds, after 535f446.

**How it showed.** In 14 of 600 simulated jobs whose agents are killed, a generation of a small communicator is charged to a rank outside it. In two, an earlier delay is charged again. In the others the rank had no delay that held this generation up; whether it had an older one was not checked. All 14 make and free a communicator in each step. It has not been seen on real ranks.

**Cause.** While a place has no baseline, as after a restart, `Walker::finish` in `src/agent/walk/walker.cpp` takes all that the path spent on other ranks for a possible delay, and walks further back for it. Without that branch the test's three seeds hold.

That branch only showed the fault. A second walk went back to the last generation at the same place, and for a place that the agent had not seen yet, that was the run's start.

**Fix,** by a model. At such a place the walk ends at the previous coupling, as in [coupled-delay-blames-the-waiter](coupled-delay-blames-the-waiter.md). The branch stays, since [outage-changes-coupled-charges](outage-changes-coupled-charges.md) needs it.

**Test.** `NoOldDelayIsChargedAgain` in `tests/agent/recovery_test.cpp`.
