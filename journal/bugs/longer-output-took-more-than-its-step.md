# longer-output-took-more-than-its-step

Open. Found by a model testing the fixes after 0.4.0, which has it too.

**How it showed.** A periodic loop of output ops becomes slower. `why` says that the op took 206 ms in a step of 146. Its excess and scope are right.

**Cause,** as inferred from the figures: the walk's cause and the seldom-run cause are of the same runs, and their durations are summed.

**Not tried,** for lack of time.

**Test.** `test_output_that_has_grown_takes_no_longer_than_its_step` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
