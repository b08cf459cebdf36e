# early-sample-cuts-healthy-op

Fixed. Found by a model testing the fix of [early-delay-has-later-stack](early-delay-has-later-stack.md), which had caused it.

**How it showed.** An op that was on time blocked signals for a part of its work. Its `ppoll` then ended with `EINTR` in 81 of 100 steps.

**Cause.** Every long op was sampled, and the timer fires up to a tick after the mask was read.

**Fix.** That fix was undone (f102534).

**Test.** `test_a_long_op_that_is_on_time_gets_no_signal` in `tests/e2e/test_mpi_sampling.py`.
