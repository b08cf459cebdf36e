# brief-thread-has-a-long-stretch

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In every 200th step of 2 ms, a new thread spawns an op and waits for it. The step's chain has a `(main)` link of 471 ms, and goes on 200 steps earlier. The report was of causes of 185 ms, but in these runs the link was no cause.

**Cause.** A new thread goes on from the last one that used the same ops, however long ago that ended (`OwnThread::caller`).

**Fix.** A new thread that was born over 10 ms after that one's last call goes on from the latest thread that waited. Its birth comes from `/proc`. A rule by counts of triggers would have cut short the stretches of a slow component with a thread for each step.

**Cost.** A few reads of `/proc` at such a thread's first call.

**Test.** `ThatAreNewGoOnFromNoneThatEndedLongBefore` in `tests/inband/own_thread_test.cpp`, and `test_a_short_lived_thread_has_no_stretch_from_before_its_birth` in `tests/e2e/test_runtime_edges.py`.
