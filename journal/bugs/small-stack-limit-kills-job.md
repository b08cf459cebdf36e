# small-stack-limit-kills-job

Fixed. Found by a model testing b8ab7e0.

**How it showed.** Under MPICH with `ulimit -s` of 128 KB or less, a job that runs alone died in `MPI_Init`.

**Cause.** MPICH's allreduce has a frame of 128 KB. The probe makes some at the start, at the end, and for the tags of inter-communicators.

**Fix.** With under 256 KB left, or on a coroutine, those run on a stack of the probe's own (`src/probe/mpi/roomy_stack.h`).

**Test.** `test_a_job_that_runs_within_a_small_stack_limit_still_does` in `tests/e2e/test_mpi_harmless.py`.

**The agent** inherits the limit, and died at 64 KB or less. `ulimit -s` lowers the hard limit too, so raising it is not possible. lastin's programs now map more stack
below their first, and give their threads the usual size (`src/os/program/usual_stack.cpp`): `test_the_agent_and_collectors_outgrow_a_ranks_stack_limit`.
