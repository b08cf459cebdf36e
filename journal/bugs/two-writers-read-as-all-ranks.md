# two-writers-read-as-all-ranks

Open. Found by a model testing 0.4.0.

**How it showed.** Two of eight ranks gather and write for 40 ms, and the step's sum is their next call. `why` says that all ranks did alike.

**Cause.** The generation is held only against its like. The step's judge then takes the margin, which is the lead over the second last rank, for the lead over all.

**Tried, and taken out.** Taking the link's `peers_ns` too passed a unit test, and left 56 of 56 real steps wrong. By a reading, only the other writer runs that op, so it is the only peer. The link would have to say how long the others waited.

**Test.** `test_output_of_two_ranks_just_before_the_sum_is_not_put_on_all` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
