# joining-a-thread-blames-the-waiter

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Rank 1 sends 600 ms late. A thread of rank 0 receives, and the main thread waits in `pthread_join`. Rank 0's op is the cause.

**Cause.** A wait for another thread counts as work unless OpenMP's runtime is on its stack (`src/agent/stacks/activity.cpp`).

**Test.** `test_a_rank_whose_thread_waits_for_a_late_message_is_not_the_cause` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
