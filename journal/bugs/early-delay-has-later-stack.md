# early-delay-has-later-stack

Open. Found by a model testing 1593be0.

## How it showed

A rank works for 40 ms ahead of its usual 50, in one op. The stack is that of the usual work. [radiation-step-gives-wrong-stack](radiation-step-gives-wrong-stack.md) is the reverse.

## Cause

A running op is sampled only once it is overdue, and by then the delay is over.

## Tried

Nothing was built. The right stack needs samples of ops that are on time, which costs every step.

## Test

`test_a_delay_early_in_a_long_op_has_its_own_stack` in `tests/e2e/known/test_mpi_answers.py`.
