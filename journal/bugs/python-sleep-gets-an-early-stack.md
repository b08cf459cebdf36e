# python-sleep-gets-an-early-stack

Fixed. Found by a model testing the fix of [early-delay-has-later-stack](early-delay-has-later-stack.md), which had caused it.

**How it showed.** A sleep of 15 ms in Python had the stack of the function before it, in 18 of 20 steps.

**Cause.** A blocked sample took the frames of an earlier running one.

**Fix.** That fix was undone (f102534).

**Test.** `test_python_sleep_after_long_work_has_its_own_stack` in `tests/e2e/test_mpi_states.py`.
