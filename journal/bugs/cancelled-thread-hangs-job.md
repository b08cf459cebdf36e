# A cancelled thread hung its rank

Fixed. Found by a model testing this round's fixes, which brought it.

**How it showed.** After a deferred `pthread_cancel` of a thread that calls MPI, every later MPI call of the rank waited for ever.

**Cause.** The probe read `/proc` and woke its agent under its lock. Those calls are cancellation points, and the probe does not unwind.

**Fix.** Wherever the probe makes such a call on a program's thread, cancellation waits (`Uncancelled`).

**Test.** `test_odd_threads_and_stacks_work_as_they_do_alone` in `tests/e2e/test_mpi_harmless.py`.
