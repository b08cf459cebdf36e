# marked-steps-follow-early-diagnostics

Fixed.

**How it showed.** A marked model summed on its own communicator in each step, and on the world in some. Three steps in four read `dropped`.

**Cause.** The world was chosen for good, since it had all of the first steps. Leaving it at its first skip split the run, and leaving at the third dropped two steps.

**Fix.** The barrier is chosen for each step: [steps-from-facts](../steps-from-facts.md).

**Test.** `early_checks marked` and `checks marked` in `tests/e2e/test_mpi_step_communicators.py`, and `OutlastEarlyChecksOnTheWorld` in `tests/agent/marked_steps_test.cpp`.
