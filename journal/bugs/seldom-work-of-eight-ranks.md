# seldom-work-of-eight-ranks

Fixed. Found by a model going through the bounds.

**How it showed.** One of 32 ranks took twice as long for each of an output's 1,000 short ops. Unless it was among the first eight, that time was put on all ranks.

**Cause.** The walk passes over short waits, so ranks are compared by their own totals. `kMostRanksLookedAt` took the host's first eight, members of the barrier or not.

**Fix.** All members on the root's host are compared. If several peers ran the ops, those that never did are left out of the median, since they run another program.

**Test.** `tests/agent/seldom_work_test.cpp`.

**Cost.** A cache miss for each seldom op of each rank, in a generation that has a millisecond of such work. Not measured.

**Other hosts.** A rank on another host was known only by the path. If each wait for it is under 25 us, its time was unexplained in seven of eight simulated cases. In the eighth, half of it went to all ranks.
Now the root asks every host (`seldom_survey.h`), which holds such a record back for a turn. With no answer in 0.4 s, the time is `unknown`.
