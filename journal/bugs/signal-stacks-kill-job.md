# Signal stacks killed a job, in two ways

Fixed. Found by a model testing the fix of [small-stack-overflows](small-stack-overflows.md), which brought both.

**How it showed.** SIGSEGV at the first late op of a program with a signal stack of 2 KB. And SIGSEGV in a handler of 3 MB with `SA_ONSTACK`, in a program
with no signal stack.

**Cause.** The sample's signal went onto any signal stack. The one that lastin lends had 1 MB, and no guard.

**Fix.** The probe sees the program's calls of `sigaltstack`, and after a small one no longer asks for signal stacks. Looking at the next MPI call
would be too late. The lent stack is as large as the thread's own, from 1 to 8 MB, with a guard below.
It first followed `ulimit -s` up to 64 MB. A model found that 32 threads then took 2 GB of `ulimit -v`, or of locked memory.

**Test.** `test_odd_threads_and_stacks_work_as_they_do_alone` in `tests/e2e/test_mpi_harmless.py`.

**Cost.** That much address space for each thread that calls MPI.

**Later.** A small stack that a worker had set before `MPI_Init` was not seen, and one small stack moved all threads' samples onto their ordinary stacks, a coroutine's too.
The preloaded library now notes signal stacks from the start, by thread, and threads with unlike needs are not signalled at once:
`test_a_workers_tiny_signal_stack_kills_no_thread` in `tests/e2e/test_mpi_sampling.py`.
