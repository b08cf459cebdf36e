# many-brief-stops-hide-a-file

Open. It is what the fix of [brief-stop-hides-a-file](brief-stop-hides-a-file.md) left. A model then reproduced it.

**How it showed.** A rank waits 2 s for a lock on a file, and is stopped fifteen times for 5 ms meanwhile. The cause reads `stopped`, and names no file. Without the stops it names the file.

**Cause,** as read from the code: `most_stopped_ns` in `src/agent/timelines/stops.cpp` lets each stop begin at the sample before it. Late in a wait, samples are far apart, and only the last eight stops are kept. With ten stops in the last 1.5 s it showed in 10 of 12 jobs.

**Test.** `test_a_long_wait_for_a_file_is_no_stop_because_brief_ones_fell_in_it` in `tests/e2e/known/test_own_waits.py`, which is expected to fail.
