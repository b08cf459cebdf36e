# blocked-python-rank-has-no-line

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: an mpi4py rank hangs in a blocking call, here `time.sleep`.
The right rank is named, but its stack is `clock_nanosleep < python3.11+0x5d64b3 < ... < _PyEval_EvalFrameDefault`, with no function or line of the program. The waiting ranks have theirs.
It showed in every run (4 of 4). `control` hangs at the same place on its core.

**Cause,** as read from the code of that commit: src/probe/mpi/python_sampler.cpp:18 gets Python's frames by a pending call, which runs only when the blocking call returns. src/agent/stacks/traces.cpp:187 then has none.

**Test.** `test_a_python_rank_that_hangs_in_a_blocking_call_has_its_function` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
