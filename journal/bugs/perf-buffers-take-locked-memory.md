# Perf buffers could use up the memory that the user may lock

Fixed. Found by a model reviewing 535f446, in the code.

**How it shows.** The kernel charges those buffers to one count for the user, which io_uring and `MSG_ZEROCOPY` hold against `ulimit -l`. Their failure was not reproduced, but ranks did map more than the whole limit.

**Fix.** Under a finite limit, and without `CAP_IPC_LOCK`, a rank takes its share of a quarter of it. The host is taken to have as many ranks as the job, or as it has cores. The buffer for long ops is opened only by a thread that has some.

**A first version** left a rank that blocks the signal with no stacks under `ulimit -l 64`, as a model found. Such a thread now has its 68 KB regardless.

**Cost.** With a limit of 8 MB, over 6 ranks a host get no samples of ops that are on time, and over 30 use the signal.

**Test.** `test_perf_events_leave_the_user_most_of_the_memory_that_may_be_locked` in `tests/e2e/test_mpi_harmless.py`.
