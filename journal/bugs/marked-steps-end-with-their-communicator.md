# marked-steps-end-with-their-communicator

Fixed.

**How it showed.** Marked steps stopped when their communicator was replaced. With a new log for each communicator, `top` read only one of them, and steps past the ninth were dropped.

**Cause.** A log of steps was cut from one barrier.

**Fix.** There is one sequence of steps, and each names its barrier: [steps-from-facts](../steps-from-facts.md).

**Test.** `test_marked_steps_outlast_their_communicator` in `tests/e2e/test_mpi_step_shapes.py`, and `MarkedStepsAreListedThroughEachBarrierThatTheyMoveTo` in `tests/query/step_numbers_test.cpp`.
