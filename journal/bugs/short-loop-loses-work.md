# short-loop-loses-work

Fixed. Found by the gate.

**How it showed.** `test_a_region_between_polls_says_that_it_is_work` failed under both sanitizers. Of 657 ms of steps, each rank's work and waiting came to 603.

**Wrong guesses.** The changes to polls, and to the edges of a coupled job's loop. Both ranks lacked the same 54 ms, whether they worked or waited.

**Cause.** The first window of totals begins with the run's clock. Since ranks wait in `MPI_Init` for their agent, that was 47 ms before their first op.
The reader spread the window's totals over all of its length, and so put 8% of them outside the steps. `LoopEdge` makes up for that, but was not used
where all steps lie in one window.

**Fix.** It is used there too (`src/query/costs/range_times.cpp`).

**Communicators.** Their profiles still spread those windows evenly: a rank that ended early read 180 ms of work for 400. They now use `LoopEdge` too, unless the run has no facts,
as in released stores. The tests are `RankTimes.OfACommunicator*`.

**Tried.** Taking the time in `MPI_Init` off the bound on the set-up. It moved MITgcm's waits by under 0.2%, and turned 20 ms of a simulated lead-in into waiting.
