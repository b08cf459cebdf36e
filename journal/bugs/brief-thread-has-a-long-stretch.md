# brief-thread-has-a-long-stretch

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In every 200th step of 2 ms, a new thread spawns an op and waits for it. The step's chain has a `(main)` link of 471 ms, and goes on 200 steps earlier. The report was of causes of 185 ms, but in these runs the link was no cause.

**Cause.** A new thread goes on from the last one that used the same ops, however long ago that ended (`OwnThread::caller`).

**Test.** `test_a_short_lived_thread_has_no_stretch_from_before_its_birth` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
