# A sample overflowed the stack of a thread that never calls MPI

Fixed. Found by a model testing 535f446.

**How it showed.** With no perf events, a thread that worked 2 KB from its stack's end died of SIGSEGV.

**Cause.** Only a thread itself can take a signal stack, so all but those that call MPI get the kernel's frame on their ordinary one.

**Fix.** Such a thread is signalled only if the last pages of its stack have never been touched, which `mincore` tells.

**Thought through, and not built.** Standing in for `pthread_create`, to lend every thread a signal stack. The program's own `SA_ONSTACK` handlers would run there, so it must be large, and 64 threads would take 512 MB of `ulimit -v`. Threads from before the probe would still lack one.

**Cost.** A thread that has once been that deep gets no more samples by signal, and nor does any under `mlockall`. One that goes there for the first time in the 4 ms before the signal, or runs on a tiny stack of its own making, is not protected.

**Test.** `test_descriptors_signals_and_stacks_are_as_the_program_left_them[deep_thread]` and `[early_deep_thread]` in `tests/e2e/test_mpi_sampling.py`.
