# A model with large `threadprivate` data died in its first step

Fixed. Found by a model testing 535f446.

**How it showed.** SIGSEGV with 3.8 MB of thread-local data under `ulimit -s unlimited`.

**Cause.** The watchdog had the default stack, of 2 MB there. glibc takes thread-local data out of that, and left 6 KB.

**Fix.** Every thread that lastin starts in a program goes through `start_pthread` in `src/base/start.h`, which adds all loaded objects' thread-local data to a stated size. That covers the runtime's threads too.

**Cost.** Libraries whose thread-local data is not on the stack are counted too, in address space only.

**Test.** `test_thread_local_data_takes_no_stack_from_lastins_thread` in `tests/e2e/test_mpi_harmless.py`, and `tests/runtime/helper_thread_test.cpp`.
