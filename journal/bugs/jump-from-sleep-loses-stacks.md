# An op that left a sleep by `siglongjmp` got no further stacks

Fixed. Found by a model testing [the stand-ins for sleeping calls](../testing/sleeping-calls.md).

**Cause.** The thread still counted as asleep, so its timer was never set.

**Fix.** The probe stands in for `siglongjmp` and its like. A handler has ended such a call in any case.

**Left.** An exception that a signal handler throws still has that effect, until the op ends.

**Test.** `test_an_op_that_has_jumped_out_of_a_sleep_has_its_stack` in `tests/e2e/test_mpi_sampling.py`.
