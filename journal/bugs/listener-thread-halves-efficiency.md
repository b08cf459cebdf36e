# listener-thread-halves-efficiency

Fixed. Found by a model testing 4885796.

**How it showed.** A helper thread that only sat in `MPI_Recv` halved the parallel efficiency.

**Cause.** A rank's time in each window was that of the thread that had spent longest in calls. The helper's one call ended in the last window, and brought the whole run's length with it.

**Fix.** It is the thread that entered most generations, or else the same as before. Another's stretch that reaches back over counted time is left out.

**Test.** `test_a_helper_that_waits_in_mpi_leaves_the_efficiency_as_it_is` in `tests/e2e/test_mpi_threads.py`.
