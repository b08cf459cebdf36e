# radiation-step-gives-wrong-stack

Fixed. Found by a model testing b8ab7e0. 1593be0 has it too.

**How it showed.** All ranks have 10 ms of radiation in every fifth step. In some of those, rank 1 works 20 ms longer in `dynamics`, later in the same op.
The cause had the stack of `radiation` or `physics` in 20 of 21. With radiation in every step it was right.

**Cause.** The op was overdue during the radiation already. Samples were grouped by their innermost function, which all routines shared, and the group's first was taken.
And those near the op's end counted a quarter, as probably its usual work. The first guess, that the radiation used up the watchdog's budget, was wrong: ops that are always long have none.

**Fix.** Within a function, the first sample past the shared length is taken. Taking its commonest callers instead named the work after a delay in 3 of 5. The run is then held against runs that had only the shared work, on the host's other ranks or earlier,
from the outermost call inwards (`src/agent/stacks/grown_calls.h`). The stack changes only if the least that other calls can have grown is more than the most that its own can have.
Against the mean of usual runs, a model found a routine that only one rank runs to have grown, so it is held against each.
The shared cause gets the stack of a rank that did no more.

**Test.** `test_a_delay_after_all_ranks_radiation` in `tests/e2e/test_mpi_grown_calls.py`.
