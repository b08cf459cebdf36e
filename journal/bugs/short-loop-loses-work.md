# short-loop-loses-work

Fixed for steps. Found by the gate.

**How it showed.** `test_a_region_between_polls_says_that_it_is_work` failed under both sanitizers. Of 657 ms of steps, each rank's work and waiting came to 603.

**Wrong guesses.** The changes to polls, and to the edges of a coupled job's loop. Both ranks lacked the same 54 ms, whether they worked or waited.

**Cause.** The first window of totals begins with the run's clock. Since ranks wait in `MPI_Init` for their agent, that was 47 ms before their first op.
The reader spread the window's totals over all of its length, and so put 8% of them outside the steps. `LoopEdge` makes up for that, but was not used
where all steps lie in one window.

**Fix.** It is used there too (`src/query/range_times.cpp`).

**Left.** `profile` of a barrier, and not of steps, still spreads its first and last windows evenly, as released stores must. It can lack as much as the time
in `MPI_Init` and `MPI_Finalize`. An agent whose windows began with its ranks' first op, and ended with their last, would mend that. That was not tried.
