# The keeper's pause before a restart ended the recording

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** A program made one communicator in each step, and 750,000 sums a second. Its agent was killed twelve times, so the next started 5 s later. Nothing was saved from then on, and the run read `incomplete`.
At 43,000 sums a second, the pause of 64 s after eight kills for lack of memory did the same.

**Cause.** A rank keeps its last 256 changes of communicators, or else its last two million arrivals. The keeper replaced a stopped agent before both were overwritten, but slept through its own pause (`src/agent/process/keeper.cpp`).

**Fix.** The same test now ends the pause. If that agent dies before it has read, the next one comes after 65,536 more arrivals, and none comes early once the two million are passed, so there is no loop of starts on a host without memory.
The time that was cut off is taken out of the policy's accounts. Otherwise each kill would have doubled a pause that was never served.

**Cost.** While a program keeps making communicators, an agent is started at least once in half a million collectives, however short memory is.

**Tests.** `test_a_keepers_pause_ends_before_communicators_are_overwritten` in `tests/e2e/test_going_on.py`, and `GoingOn.PausesThatRanksCutShortDoNotAddUp`.
