# spinning-for-a-thread-hides-the-late-rank

Open. It is what the fix of [joining-a-thread-blames-the-waiter](joining-a-thread-blames-the-waiter.md) left. A model then reproduced it.

**How it showed.** Rank 1 sends 600 ms late. A thread of rank 0 receives, and the main thread spins on a flag until then. The cause is rank 0's op, with the scope `all`. If the main thread receives by itself, it is rank 1.

**Cause,** as that page gives it: the chain goes on in another thread's call only from a sleep on a futex, or from OpenMP's runtime.

**Test.** `test_a_rank_that_spins_for_its_thread_leads_to_the_late_one` in `tests/e2e/known/test_own_waits.py`, which is expected to fail.
