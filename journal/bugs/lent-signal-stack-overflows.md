# lent-signal-stack-overflows

Fixed. Found by a model testing b8ab7e0. [signal-stacks-kill-job](signal-stacks-kill-job.md) has the whole story.

**How it showed.** A handler with `SA_ONSTACK` that needs 3 MB got SIGSEGV, in a program with no signal stack.

**Cause.** The stack that lastin lends had 1 MB, and no guard.

**Fix.** It is as large as the thread's own, from 1 to 8 MB, with a guard below.

**Test.** `test_odd_threads_and_stacks_work_as_they_do_alone[deep_handler]` in `tests/e2e/test_mpi_harmless.py`.

**Later.** A handler that needed over 8 MB still crashed. That bound was for `ulimit -v`, so it now holds only under that or `ulimit -d`, and is otherwise 1 GB: `test_a_handler_has_as_much_stack_as_its_thread` in `tests/e2e/test_mpi_sampling.py`.
