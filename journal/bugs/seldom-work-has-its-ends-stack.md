# Seldom work had the stack of its last milliseconds

Fixed. Found by a model reading the agent.

**How it showed.** An op of 300 ms in every tenth step was said to have spent most of its time in the short routine at its end.

**Cause.** An op that is always long is overdue only at its end, and only those samples were read.

**Fix.** Unless it was overdue for half its time, its stack is from the evenly spaced samples, or there is none.

**Test.** `test_work_that_is_seldom_run_has_not_the_stack_of_its_end` in `tests/e2e/test_mpi_grown_calls.py`.
