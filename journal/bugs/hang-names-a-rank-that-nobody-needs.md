# hang-names-a-rank-that-nobody-needs

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Rank 0 waits in `MPI_Waitall` for ranks 1 and 2. Rank 1 never sends. Rank 2 has sent, and is in a long output. The job reads held up by both.

**Cause.** Each peer of the call counts as awaited (`src/agent/missing/rank_waits.cpp`).

**Test.** `test_a_rank_whose_message_has_come_holds_up_no_job` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
