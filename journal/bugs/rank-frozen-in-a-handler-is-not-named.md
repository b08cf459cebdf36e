# rank-frozen-in-a-handler-is-not-named

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Rank 1 of four never returns from a signal handler that it enters inside `MPI_Allreduce`. The job reads as a deadlock of all four.

**Cause.** A rank that is inside a call counts as waiting, and its stack is that of the call (`src/agent/missing/rank_waits.cpp`).

**Test.** `test_a_rank_that_froze_in_a_handler_inside_a_collective_is_named` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
