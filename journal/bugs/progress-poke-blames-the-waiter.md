# progress-poke-blames-the-waiter

Fixed. Found by a model testing the fix of [work-between-polls-is-waiting](work-between-polls-is-waiting.md), which had caused it.

**How it showed.** A rank that waited for a flag in a window, with `MPI_Iprobe` every 5 us, was the cause in 20 of 20 steps.

**Cause.** Its backoff counted as work.

**Fix.** Pieces under 20 us are no work, and a rank with a window keeps the old rule.

**Test.** `test_a_rank_that_spins_between_polls_while_it_waits_is_not_the_cause` in `tests/e2e/test_mpi_uneven_models.py`.
