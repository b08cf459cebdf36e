# The agent died on a rank with over 32 threads of a task runtime

**How it showed.** With 256 StarPU workers: "recording stopped when the agent on rank 0's host kept dying". It was never released.

**Cause.** The keeper passed only the first 32 lanes of a timeline on to the agent that it forks. The test that asked for 40 workers had passed, since Debian's StarPU silently gives four.

**Fix.** The keeper passes on the whole file.

**Test.** `test_starpu.py` starts 256 threads that call StarPU before its workers do.
