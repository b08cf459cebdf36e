# spinning-handler-is-not-named

Open. It is what the fix of [rank-frozen-in-a-handler-is-not-named](rank-frozen-in-a-handler-is-not-named.md) left. A model then reproduced it.

**How it showed.** At a site without perf events, rank 1 spins for ever in a signal's handler inside `MPI_Allreduce`. The job reads "ranks 0-1 waiting for each other". If the handler sleeps, rank 1 is named.

**Cause,** as that page gives it: only a sample shows the handler. Without perf events a running thread is sampled by a signal, and none is sent into MPI.

**Test.** `test_a_rank_that_spins_in_a_handler_is_named_without_perf_events` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
