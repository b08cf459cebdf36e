# radiation-step-gives-wrong-stack

Open. Found by a model testing b8ab7e0. 1593be0 has it too.

**How it showed.** All ranks have 10 ms of radiation in every fifth step. In some of those, rank 1 works 20 ms longer in `dynamics`, later in the same op.
The cause had the stack of `radiation` or `physics` in 20 of 21. With radiation in every step it is right.

**Cause.** Not confirmed. The shared radiation may use up the watchdog's budget of looks, so that only the op's early samples exist.
It is not [early-delay-has-later-stack](early-delay-has-later-stack.md), where the samples come after the delay.

**Test.** `test_a_delay_after_all_ranks_radiation_has_its_own_stack` in `tests/e2e/known/test_mpi_answers.py`.
