# watch-misses-second-slowdown

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a slowdown is told and ends, but the pace settles between 12.5% and 25% above the first one, which is no slowdown. Later another rank more than doubles the step, for 19 s.
That second slowdown is never told.
It showed in every run (4 of 4). `control` returns to the first pace in between.

**Cause,** as read from the code of that commit: src/query/live/pace_watch.cpp:30-31 ends a slowdown only after three windows within half the margin. Until then line 34 wants 25% more than the old slowdown's step, though line 32 counts those windows as healthy.

**Fix.** One rule over the latest three windows replaces the counters. A slowdown's pace is their median, and falls whenever all three are quicker. A window that one long step sets apart is left out of what is told.

**Test.** `PaceWatch.EachRiseOfGeneratedSpellsIsFoundOnceWhateverOneStepTakes`, on 2,000 seeds.
