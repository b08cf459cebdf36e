# healthy-polling-job-reads-deadlocked

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a healthy job with steps of 3 s, whose ranks call `MPI_Iprobe` after each 10 us of computing. With pieces of 10 ms it is the same if ranks share a core and the library yields.
In two thirds of all looks, step after step, `status` reads `stalled`, "with ranks 0-1 waiting for each other". If the job's time runs out, `runs` keeps that deadlock for good.
It showed in every run (3 of 3). `control` leaves the polls out.

**Cause,** as read from the code of that commit: src/agent/missing/rank_waits.cpp:239-247 applies the usual-work rule only to a rank that does not poll, and the whole job's look (`stall_of`) never asks `is_habit`. Polls count as waits for everybody, which makes a cycle (src/query/live/wait_graph.cpp:132).

**Fix.** A rank that polls is still only after twice its usual time there, be that counted as work or as a wait. A job's first steps have no usual time yet.
The first attempt asked only `is_habit`. Its unit test passed, and the real job still read as deadlocked: before a collective, such polls count as work.

**Test.** `Polls.ThatGoOnForLongInEveryStepAreAHangOnlyAfterTwiceAsLong`.
