# one-long-step-mutes-watch

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one long step, as for a restart file or a brief hang, falls in the three windows in which a mild slowdown is found.
`watch` says that steps "took 61 ms each", where all but one took 28. When they later really go from 28 to 60 ms, for 18 s, it says nothing.
It showed in every run (4 of 4). `control` leaves the long step out.

**Cause,** as read from the code of that commit: src/query/live/pace_watch.cpp:39 takes the windows' mean, with the long step, as the level to beat by 25%, and never lowers it while the slowdown lasts.

**Fix.** One rule over the latest three windows replaces the counters. A slowdown's pace is their median, and falls whenever all three are quicker. A window that one long step sets apart is left out of what is told.

**Test.** `PaceWatch.EachRiseOfGeneratedSpellsIsFoundOnceWhateverOneStepTakes`, on 2,000 seeds.
