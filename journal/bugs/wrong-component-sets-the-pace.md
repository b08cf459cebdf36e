# wrong-component-sets-the-pace

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two components take turns: two ocean steps with 9 ms in all, and six steps of air with 12 ms.
lastin says "ocean sets the pace", with up to 900 ms for it and 700 for air. Runs without their work gain 900 and 1,200. The ocean's `waits_for` has 700 ms of its 1,200.
It showed in 3 of 3 runs, and 5 of 13 random jobs in sequence had a gain over a fifth too low. In the control the ocean takes one step in a turn.

**Cause.** Where a component takes several steps in a turn, only some of its generations wait for the other, and so that wait has causes. `src/query/costs/coupling.cpp` counted those of kind `unknown` as the waiter's own time in calls,
and shared those that stand for many ops among all components with any charge.

**Fix.** Unknown time is not counted as the component's own, and a cause that stands for many ops belongs to the component of its rank.

Leaving out the unknown time alone was not enough: on real ranks the ocean then read 0.71 s for 1.0, and with both changes 1.1.

**Cost.** None.

**Test.** `ComponentGains.OfModelsInTurnsAreTheirWork` in `tests/query/coupled_test.cpp`.
