# one-long-output-hides-later-hang

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: once, after a step's allreduce, rank 0 writes a restart file for 15 s and calls a barrier. 250 steps later it hangs after that allreduce, where 298 of 299 runs took 10 ms.
For twice the restart's length `status` says "running", and a job that is killed in that time keeps no hang. By the code, a restart file of ten minutes hides every such hang for twenty.
It showed in every run (3 of 3). `control` makes the restart file brief.

**Cause,** as read from the code of that commit: src/agent/missing/rank_waits.cpp:116-126 and 247 take as usual the longest op that ever followed the call, even if it ran once. One such rank blanks the whole report (src/agent/missing/stall_watch.cpp:99).

**Fix.** The usual work after a call is the second longest of the recent runs of all ops that follow it, or the only one.

**Cost.** A second restart file reads as a hang while it is written, like the first. A mean was dropped, since one long run raises that too.

**Test.** `IsNotHiddenByWorkThatOnceTookLong` in `tests/query/hang_test.cpp`.
