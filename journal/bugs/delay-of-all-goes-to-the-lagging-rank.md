# delay-of-all-goes-to-the-lagging-rank

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Marked steps have no collective, and their halos overlap work, so three ranks run ahead of a slower one. A delay that all have in one op is charged to that one, if it is shorter than their lead.

**Cause.** By a reading, `take_same_number` in `src/agent/walk/peers.cpp` counts runs from the previous trigger, which is the mark of the last rank. A peer that is ahead has begun its run by then, and reads as on time.

**Test.** `test_a_rank_that_lags_is_not_charged_what_all_lost` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
