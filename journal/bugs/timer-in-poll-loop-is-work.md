# timer-in-poll-loop-is-work

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: the model's timers call `lastin_region_begin` and `_end`, as the manual advises, and the routine that polls for a halo has a timer, as a task in a task list does. Rank 1 has 8 ms more work in each step.
Rank 0's 2,007 ms of waiting read as 2 ms, load balance as 100% for 71%, and rank 1 is charged 500 to 800 ms for 2,000. By hand, single delays lost their cause or were put on the waiter's loop.
Repeated 3 of 3.

**Cause,** as read from the code of that commit: each region's edge is an entry (src/probe/mpi/thread.cpp:178), which ends the run of polls (src/timeline/lane_writer.h:210, :237), so no run of them grows into a wait.

**Test.** `test_a_loop_of_polls_with_a_timer_in_it_is_waiting` in `tests/e2e/known/test_ops.py`, which is expected to fail.
