# regress-early-walk-recharges-old-delays

Open. Found by a model that ran `Recovery.RandomJobsLiveThroughRandomKills` with 600 seeds, after 535f446.

**How it showed.** In 14 of 600 simulated jobs whose agents are killed, a generation of a small communicator is charged to a rank outside it. In two, an earlier delay is charged again. In the others the rank had no delay that held this generation up; whether it had an older one was not checked. All 14 make and free a communicator in each step. It has not been seen on real ranks.

**Cause.** While a place has no baseline, as after a restart, `Walker::finish` in `src/agent/walk/walker.cpp` takes all that the path spent on other ranks for a possible delay, and walks further back for it. Without that branch the test's three seeds hold.

**Why it stays.** The branch is part of the fix of [outage-changes-coupled-charges](outage-changes-coupled-charges.md), which changed the answers of a third of the generated coupled jobs.

**Test.** `test_no_old_delay_is_charged_again_after_a_restart` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
