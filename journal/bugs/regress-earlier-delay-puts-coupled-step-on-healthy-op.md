# regress-earlier-delay-puts-coupled-step-on-healthy-op

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** An ocean waits for an atmosphere in every step. One atmosphere rank is late, and three steps later its solver takes further turns. The ocean's later step named a healthy op and the wrong component, or the old delay once more.

**Cause.** By a reading, the fix of [coupled-delay-blames-the-waiter](coupled-delay-blames-the-waiter.md) let the second walk go back to the last slow generation, though the ocean had waited at every coupling since. That walk found the old delay and replaced the first, and the healthy ops on its path shared the excess.

**Fix.** That fix is undone. Its bug has since been fixed in another way.

**Test.** `ADelayThatACouplingHasHadInFullIsNoCauseOfALaterWait` in `tests/agent/walk_test.cpp`, which fails if that fix is put back.
