# slow-row-is-put-on-all

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A grid exchanges halos, and makes sums only within its rows. If one of two rows loses 20 ms, `why` says that all ranks did alike.

**Cause.** `Rank::peers_at` in `src/agent/timelines/ranks.cpp` joins rows by their messages only if they have met eight times in a wider communicator. `note_peers` has a further test, which the walk lacks.

**Tried, and undone.** Holding any rank whose messages leave its component against the world mended this, but charged one rank of a nested domain what both had lost (`regress-nests-shared-delay-put-on-one-rank`). The agent has nothing yet that tells rows from coupled domains.

**Test.** `test_a_slow_row_of_a_grid_is_charged` in `tests/e2e/known/test_rows.py`, which is expected to fail.
