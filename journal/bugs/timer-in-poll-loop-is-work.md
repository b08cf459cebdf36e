# timer-in-poll-loop-is-work

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: the model's timers call `lastin_region_begin` and `_end`, as the manual advises, and the routine that polls for a halo has a timer, as a task in a task list does. Rank 1 has 8 ms more work in each step.
Rank 0's 2,007 ms of waiting read as 2 ms, load balance as 100% for 71%, and rank 1 is charged 500 to 800 ms for 2,000. By hand, single delays lost their cause or were put on the waiter's loop.
Repeated 3 of 3.

**Cause,** as read from the code of that commit: each region's edge is an entry (src/probe/mpi/thread.cpp:178), which ends the run of polls (src/timeline/lane_writer.h:210, :237), so no run of them grows into a wait.

**Fix.** The edges that a thread crosses in a run of polls are held until the run ends, and the loop's turns are left out (`src/timeline/held_edges.h`). A region that holds work of its own, from 5 us, ends the run as before.

**Tried, and left.** Leaving turns out at each poll would put the work between polls into the timer's region, if the loop then ended without a success. A loop that backs off inside its timer still counts as that region's work, and so does each 0.4 s of one that mostly computes: holding its edges for longer made it the holder of a hang.

**Cost.** One more reading of the clock for each edge and poll in such a loop. A timer around a poll counts no runs for the turns that were a wait.

**Test.** `TimedPolls` in `tests/timeline/lane_writer_test.cpp`.
