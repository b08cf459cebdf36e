# A large `ulimit -s` made lastin take gigabytes of `ulimit -v`

Fixed. Found by a model testing 535f446.

**How it showed.** With a stack limit of 2 GB, a rank mapped 2.1 GB more than alone, and its allocation failed.

**Cause.** The watchdog had the default stack, which is as large as that limit.

**Fix.** That of [threadprivate-array-kills-job](threadprivate-array-kills-job.md). It has 2 MB. The threads of collectors had the same fault, so that such a job could save nothing, and now have 8 MB. It costs nothing.

**Test.** `test_a_large_stack_limit_costs_no_address_space` and `test_a_large_stack_limit_leaves_collectors_room_for_their_threads` in `tests/e2e/test_mpi_harmless.py`.
