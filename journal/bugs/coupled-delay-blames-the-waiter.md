# coupled-delay-blames-the-waiter

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** An atmosphere rank loses 12 ms early in a coupling interval, so the ocean waits at the next coupling. That step of the ocean blames a healthy ocean rank for "couple (seldom run)", and does not name the late rank. With a longer delay, the healthy steps of the atmosphere are put on all ranks.

**Cause.** The walk ends at the previous trigger of the ocean, before it reaches the delay. `src/agent/walk/seldom_work.cpp` then explains the generation by healthy ops. The first guess was that no second walk goes further back.

**Fix.** The second walk did begin, but went back only to the previous generation that ended at the same place, which is the step before. It now goes back to the start of the barrier's last slow generation, if that is earlier. As before, it ends when it meets a member or has explained the wait.

**Cost.** A longer second walk. If the waiting component has a slow generation of its own between the delay and the coupling, the delay is still not found.

**Test.** `ACoupledModelsDelayIsTheCauseWhereverInTheIntervalItLies` in `tests/agent/walk_test.cpp`.
