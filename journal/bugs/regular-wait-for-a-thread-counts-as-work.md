# regular-wait-for-a-thread-counts-as-work

Open. A model had listed it without a test, and another reproduced it.

**How it showed.** In every step rank 1 sends 30 ms late, a thread of rank 0 receives, and the main thread joins it. `profile` gave rank 0 3.7 s of work for 1.2, and `top` called it always slow. If the main thread receives by itself, its work is right.

**Cause,** as inferred: a wait for another thread is part of the op, and is followed only if the op was unusual. `docs/mpi.md` says so.

**Test.** `test_a_rank_that_always_waits_for_its_thread_does_not_work_meanwhile` in `tests/e2e/known/test_own_waits.py`, which is expected to fail.
