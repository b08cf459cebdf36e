# components-output-loop-blames-a-rank

Open. Found by a model testing the fixes after 0.4.0, which has it too.

**How it showed.** All three ranks of an atmosphere write ten fields before some couplings, at which each exchanges with two ocean ranks. One of them, which changes, is charged the output.

**Cause,** by a reading: the path runs through ocean ranks, so all ranks are asked. `SeldomAnswer::peers` in `src/agent/walk/seldom_survey.cpp` then holds a member against non-members too, whose few microseconds outvote its real peers.

**Not tried,** for lack of time.

**Test.** `test_output_that_all_of_a_component_write_is_put_on_no_rank` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
