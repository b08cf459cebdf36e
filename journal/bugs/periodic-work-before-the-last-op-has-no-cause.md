# periodic-work-before-the-last-op-has-no-cause

Open. Found by a model testing 0.4.0.

**How it showed.** In each tenth step all ranks run 12 ms of radiation with a halo exchange of its own, and then the step's last op. No such step has a cause, and `top --by op` has no row for it.

**Cause.** As in [output-has-no-cause-after-20-times](output-has-no-cause-after-20-times.md), the generation is held only against its like.

**Tried, and taken out.** Charging the added op to all ranks named the radiation in 18 of 18 real steps. But the work of two ranks looks the same to the step's judge ([two-writers-read-as-all-ranks](two-writers-read-as-all-ranks.md)), so it would have given wrong answers where there is now none.

**Test.** `test_periodic_work_of_all_ranks_just_before_the_last_op_is_a_cause` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
