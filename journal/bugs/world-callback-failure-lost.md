# world-callback-failure-lost

Fixed for the C interface. Found by a model testing the fix of [finalize-callback-deadlock](finalize-callback-deadlock.md), which brought it.

**How it showed.** Under MPICH 4, a delete callback on `MPI_COMM_WORLD` that returns an error fails the job alone. Under lastin it exited with 0.

**Cause.** MPICH keeps only the result of a communicator's last callback, which is now lastin's.

**Fix.** `MPI_Comm_create_keyval` gets a stand-in for the program's delete function, which notes the result for lastin's to return.

**Test.** `test_a_callback_that_fails_still_fails_mpichs_finalize` in `tests/e2e/test_mpi_harmless.py`.

**Left.** A failure is still lost if the callback is called through the Fortran or the old C++ bindings, or comes from `MPI_Keyval_create`, or under the standard ABI.
See `test_a_fortran_callback_that_fails_still_fails_mpichs_finalize` in `tests/e2e/known/test_probe.py`.
