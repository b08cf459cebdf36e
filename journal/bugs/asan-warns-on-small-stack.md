# asan-warns-on-small-stack

Open. Found by a model testing the fix of [small-stack-limit-kills-job](small-stack-limit-kills-job.md), which had caused it.

**How it showed.** With a stack of 256 KB or less, each rank of a program built with AddressSanitizer prints a warning about `swapcontext`. The job runs.

**Cause.** The probe makes its own collectives on another stack.

**Fix.** None. Without that stack, a job under MPICH can die in `MPI_Init`, which is worse.

**Test.** None.
