# world-callback-failure-lost

Fixed. Found by a model testing the fix of [finalize-callback-deadlock](finalize-callback-deadlock.md), which brought it.

**How it showed.** Under MPICH 4, a delete callback on `MPI_COMM_WORLD` that returns an error fails the job alone. Under lastin it exited with 0.

**Cause.** MPICH keeps only the result of a communicator's last callback, which is now lastin's.

**Fix.** `MPI_Comm_create_keyval` and `MPI_Keyval_create` get a stand-in for the program's delete function, which notes the result for lastin's to return.
MPICH's Fortran bindings pass all by reference and take the result from the fifth argument, and its C++ bindings pass an object. The stand-in tells them by whether an argument points into the caller's frame.

**Test.** `test_a_callback_that_fails_still_fails_mpichs_finalize` in `tests/e2e/test_mpi_harmless.py`, and `tests/e2e/test_mpi_stand_ins.py`.
