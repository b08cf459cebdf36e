# step-at-names-a-rank-that-came-later

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In a ring, rank 0's step 90 waits a second for rank 3. Rank 2 loses 1.15 s meanwhile, which reaches rank 0 in the next step. Step 90 names rank 2.

**Cause.** A step takes its cause from the next collective's chain, and not from a walk that begins at its own call (`src/steps/call_cutter.cpp`).

**Test.** `test_a_step_named_by_a_halo_names_no_rank_that_it_did_not_wait_for` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
