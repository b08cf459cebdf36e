# A sample overflows a stack whose end lastin cannot see

Open. Found by a model reading the code, and reproduced by another.

**How it shows.** With no perf events, in a program with OpenMP, a thread that calls no MPI works on a stack of its own making with under 3 KB left. It dies of `SIGSEGV`. It is what [sample-overflows-helper-threads-stack](sample-overflows-helper-threads-stack.md) left.

**Cause.** The kernel puts the signal's frame on that stack. lastin looks only at the one that the thread began with.

**Why it is not fixed.** The kernel does not tell a running thread's stack pointer, and only a thread itself can take a signal stack. That page has the cost of giving all threads one.

**Test.** `test_a_thread_at_the_end_of_its_own_stack_lives` in `tests/e2e/known/test_probe.py`.
