# small-signal-stack-kills-job

Fixed. Found by a model testing b8ab7e0. [signal-stacks-kill-job](signal-stacks-kill-job.md) has the whole story.

**How it showed.** A program with a signal stack of 2 KB got SIGSEGV at its first late op.

**Cause.** The sample's signal went onto any signal stack.

**Fix.** Once the program sets a small one, the probe no longer asks for signal stacks.

**Test.** `test_odd_threads_and_stacks_work_as_they_do_alone[small_stack]` in `tests/e2e/test_mpi_harmless.py`.
