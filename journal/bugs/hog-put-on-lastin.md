# hog-put-on-lastin

Fixed. Found by the gate: `test_a_hog_is_not_taken_for_lastin` had a wrong answer now and then under ThreadSanitizer.

**How it showed.** Another program took a rank's core, and the cause was `profiler`.

**Cause.** Three kinds of lastin's CPU time counted as if they had been on that core: time in no logged turn, a turn that only began or ended there,
and any turn at all if the rank had moved. The last is likely, since a core that a collector leaves pulls the rank that is queued behind the hog.

**Fix.** A loss names the core that the rank had before it. Only turns that began and ended there count in full. The other two kinds cover only what is under 0.75 ms, the shortest slice.

**Cost.** A long turn that moved, and did take a rank's core, now reads as that rank's lost core. Its log is the same as if a hog had driven it away.

**Test.** `HoweverBusyLastinIsElsewhereAHogKeepsItsSlices` in `tests/agent/ranks_test.cpp`, and `ALossNamesTheCoreThatTheThreadLeft` in `tests/timeline/lane_writer_test.cpp`.
