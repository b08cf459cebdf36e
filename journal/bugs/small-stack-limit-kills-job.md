# small-stack-limit-kills-job

Fixed. Found by a model testing b8ab7e0.

**How it showed.** Under MPICH with `ulimit -s` of 128 KB or less, a job that runs alone died in `MPI_Init`.

**Cause.** MPICH's allreduce has a frame of 128 KB. The probe makes some at the start, at the end, and for the tags of inter-communicators.

**Fix.** With under 256 KB left, or on a coroutine, those run on a stack of the probe's own (`src/probe/mpi/roomy_stack.h`).

**Test.** `test_a_job_that_runs_within_a_small_stack_limit_still_does` in `tests/e2e/test_mpi_harmless.py`.

**Cost.** On such a stack, a program built with AddressSanitizer prints its warning about `swapcontext`.

**Left.** The agent inherits the limit. At 32 KB it dies, the job goes on, and a line says that recording has stopped.
