# other-components-marks-drop-steps

Fixed.

**How it showed.** Only the component without rank 0 marked its steps, and up to a quarter of them read `dropped`.

**Cause.** Steps were cut from a barrier on rank 0's host by the marks' times, so two marks could fall in one generation.

**Fix.** A marked step is made of its own markers' generations, on whichever host: [steps-from-facts](../steps-from-facts.md).

**Test.** `others_mark marked udp` in `tests/e2e/test_mpi_step_communicators.py`, and `MayBeThoseOfAComponentWithoutRank0` in `tests/agent/marked_steps_test.cpp`.
