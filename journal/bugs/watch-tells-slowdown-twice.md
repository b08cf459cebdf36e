# watch-tells-slowdown-twice

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a program refers to `lastin_step` but makes no marks in this run, so its loop is renamed from `step@main:N` to `step` at the end. It slows down once.
One `watch` in ten tells the same slowdown again as the job ends.
Repeated 3 of 3, in one of ten watchers each time.

**Cause,** as read from the code of that commit: src/query/live/run_watch.cpp:65-69 takes the new name for another loop and reads it from the start, if its tenth look is the last one.

**Fix.** What has been told is remembered in the run's time, which holds for any loop.

**Test.** `RunWatch.TellsASlowdownOnceThoughItsLoopGetsAnotherName`.
