# late-handler-is-not-named

Open. It is what the fix of [rank-frozen-in-a-handler-is-not-named](rank-frozen-in-a-handler-is-not-named.md) left. A model then reproduced it.

**How it showed.** Rank 1 waits 1.5 s in `MPI_Allreduce`, and then enters a signal's handler, which never returns. The job reads "ranks 0-1 waiting for each other". With no wait before the handler, rank 1 is named.

**Cause,** as that page gives it: a handler counts only if the first look at its call, after half a second, finds it. A kill sends the waiting ranks into their handlers, and those must not be named.

**Test.** `test_a_rank_that_freezes_in_a_handler_late_in_its_call_is_named` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
