# busy-helper-hides-a-hang

Open. A model that tested 44e8e77 had it as [a lead](../testing/third-finds-after-0.3.0.md), and another reproduced it.

**How it showed.** Each of two ranks has a thread that makes a barrier every 2 ms, beside steps of 20 ms. Rank 1's main loop stops for good. Six seconds later `status` tells of no hang. With a barrier every 200 ms it does.

**Cause,** as read from the code: `Rank::main_lane` in `src/agent/timelines/ranks.cpp` takes the thread with most collectives for the main one, and only that thread's standing still counts.

**Test.** `test_a_hang_is_told_though_a_helper_thread_makes_more_collectives` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
