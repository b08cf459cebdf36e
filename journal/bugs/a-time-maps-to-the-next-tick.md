# A time could map to the first tick of the next nanosecond

**How it showed.** Once turns fell on round times, the rows of a simulated grid that marks its steps were no longer joined, and a delay was charged to the wrong step.

**Cause.** `RunClock::ticks_at` gave one tick too many when its division was exact. A rank's work "a nanosecond before its collective" was then the work after it.

**Fix.** It steps back if the tick's own time is later.

**Tests.** `StepShapes.AGridOfFourRanksHasOneCountOfSteps` and `MarkedSteps.RowsThatHaveACollectiveEachCountAsOneIfHalosJoinThem` fail without it.
