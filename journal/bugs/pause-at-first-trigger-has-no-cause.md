# pause-at-first-trigger-has-no-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: on the C API the root tells all nodes of a trigger itself, as lastin.h allows, and not down the tree. Node 5 is paused while it waits for the barrier's first trigger, and is back a second after that. The next step takes 1 s for 3 ms, and its `cause` is null. It is the same with a reading thread or `LASTIN_TIME_UNKNOWN`, on one host or three. Receive stamps avoid it. A listener's first trigger should be alike (not tried).

It repeated 3 of 3 times, and in 4 more runs (thread and lazy, one host and three). In the control the trigger goes down the tree, and node 5 is named. So it is at the root's 31st trigger.

**Cause,** as read from the code of that commit: the fix of first-message-loses-the-delay covers only mail. A trigger's record carries neither its sender's clock id nor a bound on the root's clock (src/probe/capi/piggyback.cpp, `Piggyback::send`). On a new edge `Mesh::heard_elsewhere` therefore takes it to have left when it was read, so the stop falls before its sending, and is on no chain.

**Fix.** A trigger's record carries the clock's id and the bound on the root's clock, as mail does.

**Cost.** Up to 17 bytes in that record, which still fits.

**Test.** `AreBlamedForAPauseAsTheirFirstTriggerComes` in `tests/sim/foreign_test.cpp`.
