# many-fields-took-more-than-their-step

Open. Found by a model testing the fix for [longer-output-took-more-than-its-step](longer-output-took-more-than-its-step.md). 359bbbf8 has it too.

**How it showed.** All ranks write 100 fields of 0.3 ms, and one needs 1.3 ms for each. In a step of 164 ms its op "took 271 ms", over 193 runs. The rank, the op and the excess are right.

**Trigger.** It showed in only 1 to 8 of 18 outputs. With another rank 8 ms late in one field it showed in 18 of 18, and with the slow rank as late in 1 of 18. So a stall elsewhere had set it off.

**Cause.** Not found. Two causes of the same runs are still summed, perhaps those that `charge_extra_turns` and `charge_long_ops` give a typical time, which `count_seldom_runs_once` leaves alone. No fix was tried.

**Test.** `test_output_of_many_short_fields_takes_no_longer_than_its_step` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
