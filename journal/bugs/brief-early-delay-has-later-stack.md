# brief-early-delay-has-later-stack

Open. It is what the fix of [early-delay-has-later-stack](early-delay-has-later-stack.md) left.

**How it shows.** A rank works for 10 ms ahead of its usual 12, in one op. The stack is that of the usual work.

**Cause.** Until an op is overdue its samples are 16 ms or a twelfth of it apart, and it takes two in a row to place a delay. Usual work that itself ran longer gives the same samples.

**Why it is left.** A sample at every tick would cost each rank about 2% in every step. Giving no stack would also take it from all the delays that are the usual work's own.

**Test.** `test_a_brief_delay_early_in_its_op_has_its_own_stack` in `tests/e2e/known/test_mpi_answers.py`.
