# remade-coroutine-stack-kills-job

Fixed. Found by a model, in the code.

**How it showed.** A coroutine called MPI from the same address as an earlier one, on a stack that ended sooner. The rank got SIGSEGV.

**Cause.** A fingerprint read all the words in which the earlier stack had had its return addresses.

**Fix.** Off the thread's own stack, each word is read only once those before it have been found unchanged.

**Test.** `test_collectives_keep_their_names_after_odd_stacks[coroutines]` in `tests/e2e/test_mpi_call_sites.py`.
